# A stuck drain raised no alert in a busy fleet

**How it showed.** A drain waited for ever for room on a host that was away. `BatonDrainStuck` did not fire, and the
drain did not name the host.

**Cause.** The rule needed 25 minutes in which no migration completed anywhere.

**Fix.** Controllers export the longest time for which a running drain has moved none of its own VMs, and the rule uses
that. A drain or a queued migration that waits for an absent host names it. It waits
[for half an hour](drain-waits-for-ever-for-an-absent-host.md), since a reboot should not end a drain.

**Tests.** `stuck-drain-raises-no-alert.py`; `DrainTest.ItsStandstillIsCountedFromItsOwnLastMove`;
`RestoreTest.ADrainWhoseOnlyRoomIsOnAHostThatIsAwayNamesThatHost`.
