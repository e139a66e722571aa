# A VM's next move hid a slow handover

**How it showed.** The source's agent died in a handover of 2.5 s, and the VM moved again before it was back. The pause was
neither listed nor counted. A review of that fix found it.

**Cause.** [The destination's figure](restarted-source-hides-a-slow-handover.md) was kept only in the VM's record, where the
next attempt replaced it.

**Fix.** The migration's own record keeps it too, and it counts if the source's never comes.

**Test.** The script of this name.
