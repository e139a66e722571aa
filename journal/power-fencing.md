# Fencing a host without an operator

## The problem

A dead host's VMs stayed down until somebody cut its power and typed `baton host fence`. The target fleet loses 650 hosts a day.
Automating that has two ways to go wrong, and both are worse than waiting: cutting a sound host's power, and fencing a host that is on.
[The manual](../docs/fencing.md) has the rules. This is why they are so. Only the chosen options were built; the others were reasoned about.

## Decisions

**A fence rests only on a reading of "off".** The alternative was a state machine in the store (intent, sent, confirmed, read back) for
a new planner to resume. With one rule there is nothing to resume: a new planner reads the power, as it would for any silent host. The stored intent
has two jobs only, to keep the host's agents out while a cut may arrive, and to count toward the limit. `tests/spin/power.pml` shows that the
time limit on a late cut protects hosts that have come back, and that "no VM runs twice" holds without it.

**The same run is kept out too,** not only a new one. Otherwise a host that thawed would be given VMs while a cut was on its way.
The cost is up to two minutes in which its guests' writes are not confirmed.

**The second opinion is a beat on the shared storage.**

| Option | Why not |
| --- | --- |
| Dial the migration port | A frozen host accepts, and one whose agent has died refuses |
| A probe port served by a second process | It shares the network whose failure it should tell apart from the host's |
| Every VM process beats | Ten times the writes, in two backends, and a VM must never touch a mount that can hang |
| Every host beats all the time | 25,000 writes a second at 100,000 hosts |
| Numbered files that never change, like claims | Tens of thousands of files a day for each dead agent |
| **One small process a host, which beats only while there is no controller** | Chosen. An outage of all controllers still costs those 25,000 writes a second |

It writes once for each run, and a missing or older beat means "no opinion". So an old agent, or a beat that never started, leads to a page and not to a cut.
A witness also proves that it can write, since a full or read-only storage stops every beat at once.

**Passwords are files on the controllers,** read by a process of their own. Keeping them encrypted in the store would have put them in every
backup, and the key somewhere else. That process is also the watchdog that kills an agent's process group when the controller is stopped or dead.
Options pass through a list of those allowed: `ipmitool_path` and `password_script` run programs, and `missing_as_off` makes an agent lie.

**A partition is a count, not a share or a burst.** Counting the hosts that fell silent within a minute of each other would misfire by chance about
once in 15 failures at 650 a day. A share of 50% is 20,000 hosts. The count leaves out hosts that are read as off, so a dark rack does not hold up a frozen host elsewhere.

## What we got wrong

- **Gathering fences does not order restarts.** The first version held back the fence of a host while another, with more urgent VMs, was about to
  be fenced, and then sent both together. They still arrived one by one, and the first host's VM took the only slot. Now every fence is
  written at once, and the planner holds back the less urgent VMs. That is less code, too.
- **During a rollout, dead hosts were never called unreachable.** Each host that came back from maintenance counted as part of a crowd that was
  still arriving. With 1,000 of 10,000 hollow hosts destroyed, none had been missed when the run was ended 70 s later. Such hosts no longer count.
  Any other steady trickle of hosts that attach again had the same effect. It now delays the verdict by a bounded time, which is still three minutes at 40,000 hosts and six controllers.
- **A reading of "on" could be 10 s old when the cut was sent.** In seed 280 of the fencing trial a host was still kept out 200 s after the
  last fault, by a cut that must have been sent long after it. The likely sequence is that a late cut turned it off, and that it was then sent another. A cut now needs
  a reading under 3 s old, and seeds 1 to 750 pass.
- **The beat looked only at each VM's first process.** An independent test stopped the agent and `baton-qemu`, and the host was cut while QEMU ran its
  guest. Any process of the VM's group now counts.
- The simulator's own check called one true fence false: the run's registration had reached the store after the power went.

## Figures

All on a 32-core machine that was busy with other work, at a load average of 40 to 260, and `fence_after_s = 15`. None is from `scripts/bench`.

| Run | Result | Target |
| --- | --- | --- |
| `dead-hosts.toml`, seed 4901, before the extra reading above | Restarts 15.9 s after the fault at the median, and 18.7 s at worst; 1 host cut | 20 s; 1 |
| `storms/power-lost.toml` with 1,000 of 5,000 hosts lost, and a rollout of 1,000 others | 5,000 VMs restarted after 18.1 s at the median, and 18.8 s at worst; none cut; the rollout took 1.14 times its floor | 45 s, of 40,000 hosts |
| The same with 40,000 hosts | No result. At a load average of 500 the fleet had not started within five minutes | |
| `storms/half-cut-off.toml` with 2,000 hollow hosts; with 12 real ones | In five minutes no cut, fence or restart. Every silent host was held as `partition` | The same |

The frozen host is the slowest. Its silence counts from when its stream timed out, about 2 s after the fault, since a controller does not store when it last heard a host.
Hollow hosts use a shell script as their agent. With `fence_ipmilan`, the reading before the fence of 1,000 hosts would take about 120 s of processor time at the planner.

## Left to do

- No real BMC, outlet or NFS mount has been tried. The beat relies on a mount that checks a file afresh when it is opened.
- Hollow hosts have no shared storage, so they have no beat and are never cut. As witnesses they answer nothing, so a real host among many hollow ones is held as `no_second_opinion`.
- We first kept the cut of a sound host that ran no guest, since it harms none. [That has changed](what-cuts-power.md).
- Only the planner runs agents, so a controller that lacks the credentials shows that only once it plans.
- The reserve is one share of the whole fleet. Its first use at a controller counts every host once, on the core thread.
