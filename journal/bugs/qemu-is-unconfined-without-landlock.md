# QEMU can open all of the agent's files on a kernel without Landlock

**Open.** It is what [confinement](qemu-has-all-the-agents-files.md) left. Debian 12's kernel has Landlock, and the seccomp filter applies on any.

**What was weighed.** To refuse to start QEMU there is one line. But 0.2.0 ran guests on such kernels, and after an upgrade they could neither move nor restart.
A mount namespace needs privileges that an agent may lack, and seccomp cannot read a path. Neither was built.

**Test.** `Confined.WithoutLandlockItStillCannotReadTheHostsKey`, which is expected to fail.
