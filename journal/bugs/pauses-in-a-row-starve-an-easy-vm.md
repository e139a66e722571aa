# Pauses that asked for quiet, one after another, starved other sources

**How it showed.** A tester of pauses and deadlines found it. Fourteen VMs with little time to spare moved to one host, and an easy VM from another host
missed its deadline on an idle link.

**Cause.** A destination keeps its other sources [quiet](grant-waits-behind-other-migrations.md) for the whole of such a turn, and the next turn began at once.
There was a bound for each attempt, but none on the share of the destination's time.

**Fix.** A destination counts the time for which it silences a source that may have something to send, less one and a half times the rest. Above 1.5 s it gives no turn until
that is paid off, which takes 2 s at most. No pause loses its quiet. Asking for quiet only near a pause's end was not tried: the guest would be paused before the others had answered.

**Cost.** Beside another source's precopy, a long run of such pauses can take two thirds longer. Light pauses wait during a rest too, and a legacy source may lose an attempt to one.

**Many short spells.** In the simulator's seed 643000608, at edd8892, an easy VM still outlasted the bound of 6 s. Its destination had 30 short pauses in 7 s, which never added up to a rest.
`Starvation.AVmIsNotHeldUpByManyShortSpellsOfQuiet` has that case. A trace showed that the source lost more than the spells: its window grew only between them, and its share of the
destination was measured over intervals that included them. Its VM takes 2.6 s with no quiet. Each row adds to the one before.

| Change | Seconds, worst of four seeds |
| --- | --- |
| Other sources keep half of the time and not two fifths, and a rest begins after 1 s | 7.0 |
| A spell counts double, up to 300 ms | 6.25 |
| A path's part of its destination is at least its own rate while busy | 5.5; but 7.5 on each of six other sets of seeds |
| A rest begins after 0.5 s and lasts twice what is owed. It ends once no silenced VM is in precopy, since the easy VM had waited through its own | 3.75 to 4.75, on twelve sets |

All are kept. A long run of short pauses beside another source's precopy can now take three to five times as long, though light ones that wait through a rest then go together. The seed was not replayed, since it no longer draws the same run.

**Tests.** The script of this name, and `QuietShare.RestsOnlyAfterMuchQuietAndNeverForLong`.
