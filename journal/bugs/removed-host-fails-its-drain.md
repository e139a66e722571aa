# `baton drain` blamed an undrain for a host that was removed

**How it showed.** A dead host of a drain was fenced and removed. The drain finished, and the command exited with 1. A tester of
the clients found it.

**Cause.** It counts the hosts that have the drain's cordon, and a removed host is in no list.

**Fix.** `GetDrain` says how many were removed, and the command allows for those.

**Test.** The script of this name.
