# Fault workloads: how they strike, and what they found

All figures are from one 32-core machine that was also running builds and other workloads (load average 65 to 190).

## Hitting a phase

A pause lasts about 5 ms and a handover under 1 ms, while following the history lags by up to 10 ms. So the agent stops
at a test point until the fault has taken effect. Precopy is the exception: a test point fires only as it begins, and a
drain that has started everything at once never begins another, so a precopy that is under way is struck without one.

Two wrong guesses:

- **That `corrupt` could be given to a destination in the pause.** It hears of the pause only with the last of the
  state, so there was no next chunk: three of three such faults were recorded and did nothing. No promise broke, so
  only reading each cell's history showed it. The source now flips that bit.
- **That one disk could stand for 190.** `drain-2000.toml` with the faults of `faults.toml` puts every node on a loop
  device. Their flushes held up etcd's syncs, and that looked like a slow service. For a while, every workload with
  power losses had the store's disks in memory. The audit took that back: it made syncs nearly free, in `faults.toml`
  too, and so made an easier test. It is now only an experiment, `BATON_STORE_IN_MEMORY=1`, and the first row is what
  the runner gives.

| Disks | Median guest write, 4 to 14 s | At once | Outage after a heal, p99 |
| --- | --- | --- | --- |
| All on the one disk | 790 to 2,060 ms | 1,604 | 9.45 s |
| All in memory | 15 to 34 ms | 2,000 | 0.33 s |
| Only the store's in memory | 12 to 29 ms | 2,000 | 0.28 s |
| The same, on a later commit | not taken | 1,852 | 2.06 s |

## Results

`faults.toml`, seeds 1 to 20, three at a time, with the store on the real disk: all exit 0. There were 960 faults, each
in the phase that it aimed at, 11,129 migrations and 663,821 confirmed writes. The outage after a heal was at most
0.43 s. The longest pause that no fault touched was 112 ms.

The same seeds on a later commit, four at a time and with the store in memory, also all exit 0: 960 faults and 11,018 migrations. Two faults that
were aimed at a running precopy landed in the pause and the handover. The outage's p99 was at most 0.60 s, and the longest
pause that no fault touched 233 ms. Three outages passed 2 s, each of a crashed source that had to hear from its
destination first. The longest, 6.2 s on seed 14, was **the runner's own fault**: that destination's link had
been slowed to 15 Mbit/s, and it lost its controller until the link healed. We guessed that its senders kept more in flight
than the 37 KB queue held, but it had only two, and none after 3.5 s. The link was dead: `tc` kept the old queue, whose
first packet, of up to 64 KiB, could never fit the new, smaller bucket. Two plain TCP streams showed the same, 0.0 Mbit/s.
So in the runs above a `slow_link` on a busy host could be a `cut_off`. Slowing a link now gives it a new queue.

Only 12 of the first set's 2,050 recoveries used a checkpoint, since hosts write none while they migrate. A run with few migrations
and 211 faults, mostly power losses, old disks and cuts, was made for that: it passed too.

`drain-2000.toml` with those faults took 61 s, 1.52 to 1.54 times its floor, in each of the four runs; the store loses
power from 55 to 57 s. Pauses that no fault touched had a p99 of 34 to 75 ms and a maximum of 177 ms. The longest of all
was 12.2 s, in the run on one disk. The third run failed a rule that was newer than its programs (a recovery went back
to before a completed migration); the fourth had that fix, and passed.

One fault at a time, each lasting 5 s, gave the words in `docs/faults.md`:

| Case | Measured |
| --- | --- |
| The destination dies before the handover | The VM has moved elsewhere 0.2 to 0.3 s later |
| The destination falls silent in setup, or in precopy | 2.2 s, or 3.2 to 3.5 s |
| The other end falls silent in the pause | The source resumes after 255 ms |
| The two are cut apart as the grant leaves | The source resumes after 0.2 s |
| A host returns with no copy | The VM runs 0.07 to 0.5 s after the heal |

## What the random workloads found

Of 138, four failed. Two were the runner's fault: it could not cut a controller's power, and its checker would not let
a fence finish a drain a few milliseconds before the VMs ran elsewhere. The other two broke the pause budget with no
fault on their own hosts (320 and 357 ms), at a load average over 130, when single wake-ups came 65 to 115 ms late.
Both are in `bugs.md`. The fixes leave more of the budget spare on such a host. They cannot make it safe: a host that
stalls for longer than the reserve just after the point of no return will still overrun, since nothing may resume the
VM then.

## Alone, and many at a time

Seeds 1 to 20 all exited 0 on 16049d9, each alone on a machine of 8 cores. On 5279dd0, **ten at a time** on one machine of
32 cores and one disk, eight exited 1: seeds 7, 9, 10, 12, 13, 14, 18 and 19. The violations were 10 of promise 5,
and the longest such pause 368.5 ms. The outage's p99 was 1.9 to 9.9 s, and over 3 s on nine seeds.
The cure was [real-time priority in a pause](short-turns.md#real-time-priority-after-all), with a cheaper drain. On 04c2223,
seven at a time on only 20 cores, all twenty exited 0, though the outage's p99 was still 2.2 to 8.6 s there.

On 8086fe8, each alone on a machine of 8 cores, all twenty exit 0: 960 faults, of which one missed the phase that it
aimed at, and an outage p99 of 0.21 to 0.78 s. `stalls`, `legacy` and `deep-queues` exit 0 there on seeds 1 to 10.
