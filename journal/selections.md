# What a selection of hosts means

Four scripts in `tests/reproductions/ordinary_use` showed a drain doing something other than what was typed, with no fault at all.

## Labels

A selector was the union of its names, racks and labels, so `--rack rack-0 --label kernel=old` drained old hosts in every rack. Labels now narrow.
For a *named* host that lacks the labels there were three choices. To select it ignores the label. To drop it lets `drain` and `safe-to-reboot` exit with 0 for
a host that a script then reboots. So it is an error.

Lists stay lenient in the API, since a client may poll for a host that has yet to join. The command line sets `strict`.

## A host that joins a drained rack

| Option (the first three were reasoned about, not built) | Why not |
| --- | --- |
| Only keep the drain's own VMs off it | New VMs, and other drains' VMs, would still go to a rack that is about to lose power |
| Add it to the cordon in the write that registers it | The cordon's own write would then have to fail if any host had joined, and a rack that boots together would fight over one record |
| Have each mirror work it out from the selector, and write nothing | A host that is rebooted with a new label would lose a cordon that nobody had lifted |
| **Both: the mirror works it out at once, and the planner writes it down within a second** | Chosen |

The host is not safe to reboot until that write, which is what stops placements that are under way. The drain does not finish before it either.

A cordon stops covering newcomers once it is lifted from any host. Otherwise it would need a list of exceptions, and one dead host that keeps
an old cordon would have every later machine of its rack join cordoned.

## A drain that is repeated

Each try leaves a cordon, and the 33rd was refused. Replacing the last try's cordon was tried before, and
[took another script's](bugs/drain-takes-another-scripts-cordon.md): two scripts with one certificate cannot be told from one that repeats itself. For the same
reason two drains cannot share a name. With no limit, a loop would make more cordons than one transaction can lift.

So at the limit a cordon of a drain that is over is merged into one that has no drain's name. No host is given back earlier than it would have been.
The price is that its script's `undrain --drain` finds nothing. The one in the middle goes: the oldest may predate the loop, and the newest are the likeliest to be in use.

## Deleting a VM that a drain is moving

Marking the VM as deleting while its attempt is open would add states to the handover and to its model. Instead the call cancels the migration and marks
*that*. The write in which the planner ends the migration begins the deletion, so the drain never sees the VM idle, and hosts see nothing new.
