# An independent review of the fixes for allowances, spinning devices, quiet links and the routes round earlier fixes

The reviewer wrote none of these fixes. Six bugs were found on real processes, four of them new with these fixes. Each showed in every
one of two to five runs, and not without its trigger. The machine was busy, so no pause was held to its budget.

| Fix | What was tried | Result |
| --- | --- | --- |
| A pause keeps its link, and asks for `Quiet` | Small VMs beside one whose device takes 10 s of an 18 s budget to stop | **New. They miss their deadlines on idle links**: `long-pause-stops-other-migrations` |
| The same | A VM that needs a short throttle, beside that pause | **New. It spends its allowance, and fails as `stalled`**: `long-pause-spends-anothers-throttle` |
| The same | Draining 40 VMs whose devices need 160 ms, with default settings | 2.5 s, where it took 0.5 to 0.7 s |
| The same | Draining 60 such VMs and that throttled one | It always moved. But in one run of four its first throttle was wasted, and it took 59 s and not 8 |
| The same | A source that dials the destination during the pause | It sent at once, as if there were no quiet |
| The allowance outlives the agent | Killing the agent three times during a throttle | Held. The guest lost 601 ms by its own steps, and the tally said so |
| A spinning device is left behind | One that is written at 800 MiB/s; one of eight; one outside a migration; one that begins in a pause | Held. The guest lost at most 0.26 s, and in the pause 1.34 s of a budget of 1.5 s |
| Many devices are refused a tiny budget | 256 packed devices and 20 ms | **New. Refused with a false figure, though the pause takes 11 ms at most**: `packed-devices-are-refused-a-budget-that-fits` |
| The same | 256 processes and 30 ms, which the journal calls enough | Three of three failed after eight undone pauses. The earlier programs moved all three |
| A repeated revocation keeps its time | A lift from before the repeat, on a host that is away for two restores | **New. The certificate works again**: `old-lift-undoes-a-new-revocation` |
| A creation that waits says why | One controller of two is dead | **That no controller answered**: `dead-controller-hides-why-a-creation-waits` |
| The same | Any call that takes over 2 s, beside a dead controller | **It never succeeds**: `dead-controller-keeps-every-try-short` |
| Reads say how long they waited; a cancel is refused for a later migration | 80 rounds of create, migrate, set, cancel and delete, back to back on three controllers, half of them after a restore | Held. None of 400 was refused |
| The same | A refused creation during the wait | Held |
| A deletion waits for a host that was fenced | A backup with a dead, fenced host | Held. A running VM is deleted at once. A missing one names the host, and goes once that is fenced again |

The scripts of the slow deletion, the waiting cancel, the watch of a source, the stranger's group and the unsent change pass.
`scripts/check-promises --seed 77 --seconds 30` found nothing.

These were only read, and held: the two other users of the index that `earlier_hosts` adds to, which both check the source; the drain's wait for
its cordon; and counting a refused pause.

Not tried: the closer watch on a tenant's queue, on real links; a device in an uninterruptible sleep; `Quiet` between versions, or from a destination
that was taken over. By reading, `vm adopt`, `vm end`, `vm recover --all`, `host remove` and `host fence` still do not say how long their read has waited.

## Tests that were changed

- `Starvation.ACrowdWithATightBudgetGetsPastATenantsLongQueue`. The old one skipped itself when the bug showed, so it could not fail. The new one has
  the same scenario and 20 seeds at 60 ms, fails where that skipped, and counts the migrations. Stricter. Its second queue went from 70 to 75 ms with
  a later fix. That hides no failure: it passes with 60, 65, 70 and 75 ms.
- `drain_checker.cc`. The old rule was wrong: a failed migration must leave its VM where it was, and an incomplete drain has not emptied a host
  on which it lists that VM. The exception needs both the record's fallback and the drain's list, so it never applies to a finished drain, and the checker
  of reboots still forbids a return to a host that was called safe. It is a little wider than it need be, since it does not compare the blocker's host.
  Seed 450000462 takes another course at 2f39668, and passes without the exception too, so the case that showed it was judged by reading.
- `most_failures`. The edit, the seeds and the expected failure are the same, and only the number of other failures before the run stops has grown.
  Of the first 100, 14 are the expected one, so a limit of 10 misses it after about one change in five. The old limit was wrong, and the new is as strict.
  At 2f39668 the fifth failure is the expected one, so both pass.
- `read_etag`. The old one sent no change unless it got an etag, and a wrong store gives none, so P59 was not tried by most kinds of change. The new one
  always sends. No rule changed. Stale etags cost little load: of 303 tries, 137 were accepted, 13 were refused for their etag, and 9 had "none" for
  a VM that did not exist. The rule counts even a refusal by a wrong store as a failure, so a stale etag hides nothing. That run had no wrong store.
