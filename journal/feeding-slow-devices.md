# Feeding slow devices

**The problem.** In `slow-devices` each device needs 2.2 s to load its state, and the link 2.9 s for six VMs. So the least is about 1.17 times the floor, and only if every device
loads from the first moment. Sending slow devices' state ahead of earlier VMs' memory had brought it from 2.0 to 1.65.

A timeline of real processes, and the simulator, showed four delays. The figures are drain time over floor in the simulator: for two sources with `slow-devices`' VMs (10 seeds), and for
`baton-drain-study devices` (100 seeds), whose floor includes the devices' time. Each middle row leaves one change out of all six.

| | `slow-devices`' VMs: mean, worst | Drawn fleets | Kept |
| --- | --- | --- | --- |
| Before | 1.311, 1.39 | 1.084 | |
| Without: the first heartbeat goes as soon as the link's rate is known, and not after 150 ms. Until then a drain opens only one large attempt | 1.236, 1.34 | 1.071 | Yes |
| Without: a VM whose devices go first never becomes overdue. It did, and its memory then went ahead of other VMs' devices | 1.230, 1.33 | 1.076 | Yes |
| Without: a window of bulk state follows a scout's initial state. The rate was not known until most of the memory had gone | 1.218, 1.34 | 1.076 | Yes |
| Without: a slow device's claim carries no memory | 1.208, 1.26 | 1.068 | Yes |
| Without: the drain opens attempts earlier by the time that their bulk state takes to load | 1.210, 1.22 | 1.070 | No |
| Without: slow devices are fed on any number of paths at once | 1.205, 1.27 | 1.069 | No |
| All six | 1.203, 1.23 | 1.068 | |
| **The four that are kept** | **1.207, 1.24** | | |

- **My first guess was strict priority**: no memory at all while any slow device has state ready. It gave the same 1.203, and 1.078 against 1.063 on 40 drawn fleets, since the link idles between a
  device's reads. A device's window holds 400 ms of its loading, so it is enough that its claim sorts first.
- **The target of 1.3 is missed with real processes.** On a 32-core machine that ran nothing else, the whole workload took 1.64 to 1.67 in five runs and 1.76 in one, which is no better than the 1.65
  measured before these changes on another machine. One source with six VMs took 1.30 before them and 1.45 with some of them, in single runs on a busy machine. So the simulator lacks what holds the whole workload up.
  The next thing to look at is the start, when 28 VMs and their 224 device processes are created at once. That is a guess.
- Opening attempts earlier gains nothing, because pacing already doubles them with each report while none waits.

## Uneven destinations

That guess was wrong. In timelines from a quiet machine every attempt is sending by 0.4 s, but **the four equal destinations get from 4 to 8 VMs each**, and eight take one link 3.6 s, or 1.4 times the floor.
Most VMs are placed at 0.2 to 0.3 s, just after the hosts' first reports. Placement takes the highest rate so far for a host's width, so a host that was sent little at first is given little.

These are all the runs, over the floor, on seeds 7801 to 7803. Every run kept every promise. 015cda3f has the switches and scripts. **None is kept.**

| | Runs |
| --- | --- |
| As it is | 1.68, 1.63, 1.52 |
| Pauses overlap up to 50 ms of transfer, and not 8 | 1.58, 1.55 |
| Slow devices are fed on any number of paths | 1.64, 1.58 |
| The kernel's usual scheduler slices | 1.62, 1.58 |
| The workload asks for all at once; and that with overlapping pauses and any number of paths | 1.46, 1.58; 1.47, 1.47 |
| The workload without its four refused VMs | 1.44, 1.52 |
| A host's peak counts only from its third report | 1.51, 1.55, 1.50 |
| That, with overlapping pauses; or with any number of paths | 1.49, 1.45, 1.50; 1.46, 1.69, 1.50 |
| A peak counts only once a source has been limited by that host | 1.43, 1.50, 1.58 |

Ignoring early peaks gains about 5%. It was left out because `mixed-destinations` took 1.31 with it, against 1.20, and the study's `uneven` 1.209 against 1.196. To count a peak from the third report *or* once a source
is limited gave 1.199 there, and is what we would time next. It will not reach 1.3 alone: with six VMs on every destination one run still took 1.43, since a source's last pauses come up to 0.8 s after its first.

One run of `few-spares` took 1.128, of which headers and state that is sent again explain 1.07. Its sources' last VMs ended from 17 to 27.6 s. `short-queues` on seed 52011, which had once lost 10 attempts, took 1.080 and lost none. Neither was traced further.
