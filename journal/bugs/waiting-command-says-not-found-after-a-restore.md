# A command that had started its work exited with "not found"

**How it showed.** A restore lost the record that `baton migrate` or `baton drain` was waiting on. It exited with 3, as for a
mistyped name, although VMs may have moved. A tester of the clients suspected it.

**Cause.** The status came from the last read.

**Fix.** Once the work has been started, that is status 1, and the message says where to look.

**Test.** The script of this name.
