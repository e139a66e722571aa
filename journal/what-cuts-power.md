# What cuts power, and why its evidence is fresh

## The problem

Independent tests had Baton cut sound hosts in six ways, and fence one that was on. Each time it acted on something that had once been true:
a check from before a repair, a reading from before the power came back, a beat under a name that the machine no longer had.
The rule now is that **evidence expires, and what has expired means "unknown"**. Unknown leads to another reading or to a page, never to a cut.

## Every place that cuts or fences

| Place | What it does | What it acts on |
| --- | --- | --- |
| `Fencer::cut`, the only caller of `DeviceCalls::cut` | Sends `off`. Nothing sends `on` or `reboot` | An intent that this planner stored less than 3 s ago |
| `Fencer::record_intent` | Stores that intent | Silence, a stopped beat, a checked method that reads "on", and no brake |
| `Fencer::fence` | Fences a run | Silence, no sign of life, and a checked method that reads "off" |
| `plan_fence`, for `FenceHost` and `FenceHosts` | Fences a run | An operator's word, which names the run. After a restore it needs the host's etag too |
| `fence_lost_run` | Fences a run that only a claim names | The same word |

A rollout's command may reboot a host, but it is the operator's own program, run under a lease.

## Why each piece of evidence cannot be stale

| Evidence | Holds for | After a restart | After a restore | After a rename | After an upgrade |
| --- | --- | --- | --- | --- | --- |
| The devices are this host's | One machine and one generation, until the host is removed | Stored | Void until given again | The old name counts as alive | A record with no generation is dated by its revision. The planner erases the devices of hosts that were removed |
| The check of a `trusted` device | One run, and for a cut one day of silence | A new run is checked at once | Void | The new name has no devices | A check that names no run is made again. Failing that, it counts only if its record is newer than the run, and never had a hold |
| The check of any other | One call, since the device names its machine each time | The same | Void | Two names share a UUID, so it is not used | The same |
| A reading | 3 s from its start | Only in the planner's memory. Dropped with the run, the absence or the devices | Controllers start again | Not acted on | Controllers start again |
| "The other silent hosts are off" | One cut | Read again once nothing else holds that cut back | The same | The same | The same |
| The beat has stopped | One run, and 3 s from the last look | A planner watches anew. An agent carries the beat on without a controller | A host that has not reported is no suspect | Withdrawn | An old `baton-beat` repeats the notice. It can withdraw nothing, so a new one runs beside it |
| The host is silent | One run and one absence | A condition of both writes. A new planner waits again | As above | The old name counts as alive | Stored |
| It has no cordon | The write of the intent | A condition of that write | Lost cordons are why a person must allow cuts again | – | Every version writes the keys that are compared |
| The limit on cuts | One generation | Stored | 0 until it is set | – | Dated by its revision |
| No agent is let in during a cut | Two minutes | Stored | **Lost**, see below | A new name is not kept out | No cut beside a controller from before 0.2.0 |

## Decisions

**A check holds for a run, not for a boot.** The run is the stricter of the two, is already a condition of every write, and needs no trust in a container's boot id.
The price is a reading and a write at each start of an agent. BMCs that name their machine keep their checks: otherwise an upgrade would leave
40,000 hosts without fencing for the 25 minutes or so that eight checks at a time would take.

**After a restore, checking again is not enough.** A wrong outlet feeds some other machine, so it reads "on" and passes. Only the operator knows what was corrected.
We considered keeping BMCs, which can name their machine. But one may have been taken away since, because it lies about the power.

**A slow reading is made twice.** Dating a reading from its start alone would never let a BMC that takes 14 s fence anything, nor an outlet beside a BMC that times out.
So the method that matters is read again alone, and may then be as slow as it is.

**Hosts that are off are read again before a cut, and their readings have no age limit.** With an age limit, a large outage would expire readings faster than they can be renewed,
and count a dark rack as a partition. Any limit would also leave a window.

**A reboot lengthens the wait, to 20 minutes.**

| Option | Why not |
| --- | --- |
| Turn the host on again after its fence | A reboot would still be cut short, perhaps while firmware is written. A faulty host would come back and take VMs |
| Notice only when `baton-beat` gets SIGTERM | systemd sends that after the storage has gone. It counts too, but cannot be relied on |
| Notice that lapses if guests run on | The agent blocks a shutdown while it has VMs. So operators stop it first, and reboot at any later time |
| Notice for ever | A host that hangs while it boots would never be fenced |
| **Notice at the agent's SIGTERM, as a longer interval in the beat** | Chosen. Controllers and witnesses of 0.2.0 obey it unchanged |

The cost: a host that hangs while its agent is stopped, or while it boots, keeps its VMs down for 20 minutes unless somebody answers the page.

**An empty host beats, and withdraws its beat if it must stop.** `baton-beat` could have stayed for ever, but then nothing would end it when the package is removed.
The cost: a VM that is given to a sound host with no agent stays down until somebody starts the agent or fences the host.

**Each agent starts its own `baton-beat`,** since the last one's mounts may be gone. The earlier one ends once the new one has reached the storage.
Killing it would have meant finding it by its pid, and would leave no beat if only the earlier one had the mount.

## What cannot be known

- **A lone host that has lost both controllers and storage** sends exactly what a hung host sends, which is nothing, and both read "on". Any rule that cuts the one cuts the other.
  `--max-cuts 0` chooses the other side. Only a new channel could tell them apart, such as a watchdog that the host resets in its BMC. An outlet has none, and we built none.
- **A crash or reset with a slow boot** gives no notice and never reads "off". Its guests have ended already, so the cut costs only the host.
  A dip of the power that ends before the first reading looks the same.
- **An outlet that now feeds another machine** reads "on" whenever that machine does. Baton notices only if that machine is given the same outlet.
  Cables that are moved while the agent runs on are noticed at the daily check.
- **A restore within two minutes of a cut** forgets the intent. A cut that is still on its way may then turn off a host that has come back, but cannot make a VM run twice.
