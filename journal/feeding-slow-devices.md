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
