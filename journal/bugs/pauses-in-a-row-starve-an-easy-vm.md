# Pauses that asked for quiet, one after another, starved other sources

**How it showed.** A tester of pauses and deadlines found it. Fourteen VMs with little time to spare moved to one host, and an easy VM from another host
missed its deadline on an idle link.

**Cause.** A destination keeps its other sources [quiet](grant-waits-behind-other-migrations.md) for the whole of such a turn, and the next turn began at once.
There was a bound for each attempt, but none on the share of the destination's time.

**Fix.** A destination counts the time for which it silences a source that may have something to send, less one and a half times the rest. Above 1.5 s it gives no turn until
that is paid off, which takes 2 s at most. No pause loses its quiet. Asking for quiet only near a pause's end was not tried: the guest would be paused before the others had answered.

**Cost.** Beside another source's precopy, a long run of such pauses can take two thirds longer. Light pauses wait during a rest too, and a legacy source may lose an attempt to one.

**Still open.** In the simulator's seed 643000608, at edd8892, an easy VM outlasts the bound of 6 s, with or without this fix. Its destination has 30 short pauses in 7 s, which never add up to a rest. Its host is
kept quiet in most samples of that time, and gives way to reservations throughout, so its rate falls from 1.5 MB/s to as little as 0.06.
`Starvation.AVmIsNotHeldUpByManyShortSpellsOfQuiet` shows the part that quiet plays, and is expected to fail: a VM takes twice as long, and so over 6 s. A larger share for it would be taken from the tight pauses.

**Tests.** The script of this name, and `QuietShare.RestsOnlyAfterMuchQuietAndNeverForLong`.
