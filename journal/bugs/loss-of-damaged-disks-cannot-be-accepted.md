# The loss of damaged disks could not be accepted

Two members were damaged, and the third lagged. The runbook says to accept the loss on the sound one. The store then still did not
start, and advised copying a damaged member's directory to another disk.

A member with committed entries that the founder lacks always held the founding up. That is right for one that is only unfit.

A damaged one no longer does once an operator has accepted the loss. The founding then counts as a loss, so its copy is kept as
`diverged-…`.

`MemberRules.TheLossOfWritesThatOnlyDamagedDisksHaveCanBeAccepted` shows it. The fix costs nothing.
