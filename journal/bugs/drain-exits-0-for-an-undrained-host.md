# `baton drain` exited with 0 while one of its hosts ran a VM

**How it showed.** Two hosts were drained by one command. One was undrained while the other was still being emptied, and
was given a VM. The command exited with 0.

**Cause.** The command compared the hosts under the drain's cordon with the drain's count of hosts, and an undrain
lowers both. `baton drain watch` made no check at all.

**Fix.** A drain counts the hosts that were taken out of it (`hosts_undrained`). Both commands exit with 0 only if every
host that the drain began with is still under its cordon, and is safe to reboot or fenced.

**Tests.** `drain-exits-0-for-an-undrained-host.py`;
`DrainTest.AHostThatIsUndrainedOnceItIsEmptyKeepsItsPlaceInTheCounts`.

**Cost.** One new field. `baton drain watch` on an old drain whose hosts have been undrained now exits with 1.
