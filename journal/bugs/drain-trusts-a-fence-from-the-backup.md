# `baton drain` trusted a fence from the backup

**How it showed.** A host was drained and fenced before a backup, and was then repaired and given a VM. After a restore, with its
agent down, `baton drain watch` of the old drain exited with 0, and so did a repeat of its command. A tester of the command line
found it.

**Cause.** The command passes over a fenced host, since that is powered off. The API did not say that a fence was from before the
restore, though the controller itself does not trust such a fence.

**Fix.** `Host.fence_is_from_backup` says so. The command does not pass over such a host, and says why it is not safe to reboot.

**Test.** The script of this name.

**Cost.** A new field. After a restore, such a command exits with 1 until the host is fenced again.
