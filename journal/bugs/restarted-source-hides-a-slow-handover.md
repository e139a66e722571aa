# A restart of the source's agent hid a slow handover

**How it showed.** A destination stalled for 2.5 s in the handover and then ran the VM, while the source's agent was restarted. The
migration completed with no pause in its record, and none was counted as over its budget. It was read from the code of
[the earlier fix](restarted-source-hides-a-long-pause.md).

**Cause.** Only the source measured a pause. Its new agent cannot tell when the destination took over, which may have been long before.

**Fix.** The destination measures it too, from the length so far that `Finish` gives, and records that with its claim. That figure
counts if the source releases the attempt without one, or is fenced.

**Test.** The script of this name. With `--short` it checks that a source's absence is not taken for a pause.

**Cost.** A new field in `Finish` and in the VM's record. The figure leaves out the trip of `Finish`; with a source of an older version,
all that came before it too.

**What is left.** If both agents restart before the claim, no figure is reported.
