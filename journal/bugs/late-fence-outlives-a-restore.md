# A late fence was taken after a restore

An operator truthfully fenced a host that was off, and the call was delayed. The host came back and ran its VM, and the
store was restored from an earlier backup. The fence was then taken, the VM was listed as missing, and `vm recover`
started it again.

A fence named only its run. A restore makes a run that has ended the latest again, and the fence then counted as a word
of the new generation.

A host that has neither reported nor been fenced since a restore is now fenced only by a call that quotes its etag, which
names the generation. The command reads that as it starts, and does not read it again.

The reproduction `late-fence-outlives-a-restore` shows it, and so does
`AFenceFromBeforeARestoreIsRefusedThoughItsRunIsTheLatestAgain`.

`FenceHost` has one more field, and the command makes one more call. After a restore, a command that no controller
answers at the first try is refused, and must be given again.
