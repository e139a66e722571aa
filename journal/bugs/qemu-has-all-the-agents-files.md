# QEMU could open all that its agent could

**How it showed.** A review of security found that a guest which escapes QEMU gets the host's certificate and every other guest's
disk.

**Cause.** QEMU has the agent's user, and its own sandbox limits no file or socket.

**Fix.** Landlock allows it only its images, by descriptor, and what is installed with it. A seccomp filter covers sockets,
attributes and signals, which Debian 12's Landlock does not. A user for each guest needs root, and user namespaces are often
switched off; neither was built.

**Test.** `tests/qemu/confinement_test.cc`, with and without root, and `RealGuest.QemuIsConfined`.

**Cost.** A wrapper named `qemu-system-x86_64` is confined too. It has not run a guest under KVM. QEMU still shares the
descriptors of its VM's locks.
