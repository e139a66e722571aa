# What orders a VM's end

An agent takes its orders from the VM's record, and not from messages. That makes an order survive any crash, but also a restore, a rename and an
upgrade, after which it may meet another process than the one that it was meant for. Independent tests ended two running VMs in that way.
Others showed VMs that were ended in order to start elsewhere, and then could not. Two rules now hold.

1. **An order ends only the process that it was given for, and only through an agent that understood it then.**
2. **Whatever ends a VM so as to start it again first asks the code that would start it.**

## Every order

A record of an earlier generation is never shown to a host. So a backup orders nothing until its record has followed a running copy, or an operator has recovered it.
A rename ends in `vm adopt`, which takes the same path unless [the record has that very process](bugs/records-do-not-follow-a-renamed-host.md). `tests/control/restored_records_test.cc` classes each field and key.

| Order | It rests on | After an agent's restart or upgrade | After a restore or a rename |
| --- | --- | --- | --- |
| `power` is `OFF` or `SHUT_DOWN` | `StopVm`. No process can start until `StartVm`, so the one that it meets is the one meant | The same process. Every agent with real guests knows the field | Following a copy sets it to `ON` |
| `restart_epoch` | `RestartVm`, with the record's etag. It is cleared when the epoch rises | The same process. It is refused for an agent of 0.1.0, and withdrawn if such an agent has ignored it | Dropped, since epochs are given out again |
| `deleting` | `DeleteVm`, for the VM's id and so for all its processes | It stands | Kept, but only the very copy that the record described is ended. Any other is listed for an operator |
| A higher `epoch` | A claim, a fence, a failed start, or `--earlier-journal` with an etag | Epochs only rise | Epochs are compared only within a lineage, and the record begins a new one |
| An order to end an unrecorded copy | `EndUnrecordedVm`, for that copy's lineage and epoch | It names the copy | Not restored, and void in another generation or under another name |
| A fence | An operator's word or a reading, for one run | A later run is not covered | A fence from a backup must be given again. The agent is refused meanwhile, and its VMs run on |
| A cut of the power | [power-fencing.md](power-fencing.md) | | |
| A boot: the owner has no process, and `power` is `ON` | The storage's proof that the last process has ended, and not by a stop | That proof is on the storage | Only after `vm recover` |
| The resumption of a paused real guest | `never_granted` in the last attempt's ending, or the storage | Both name the attempt | `never_granted` is dropped |

## Choices

| Question | Options that lost | Choice |
| --- | --- | --- |
| What does `vm recover` do with a real guest? | Always booting it starts guests that were stopped on purpose. Never booting it leaves a fleet down after `--all`, against the runbook | It boots only if neither the backup nor the storage says that it was stopped |
| How does an ignored restart lapse? | Tying each order to the agent's run drops an accepted order at any restart of the agent. Ignoring all orders of 0.2.0 breaks a mixed set of controllers | It is withdrawn when a run of 0.1.0 is replaced |
| How does a controller know that a host's storage works? | A read with each heartbeat loads the storage with 40,000 idle hosts, and is still seconds old. A check by the agent alone cannot refuse the call, and says nothing of the destination | It asks, during the call. The same question shows that the voters are alive |
| Who keeps the room of a restart? | A hold in memory is not seen by another controller | The record names the host, and the write books it as for a new VM |
| How do stopped guests go last? | Sorting alone fails when hosts are fenced one after another, or a write has to be repeated | The planner first takes room for every VM that is down, for as long as it takes to choose |

## What it costs

- A restart takes 0.1 to 0.3 s longer to be accepted, going by the controller's timers, and 2 s while a controller of 0.2.0 runs. It is refused after 6 s if a host is silent.
- A cut comes a second later, once the destinations have answered.
- An order to stop that no host had carried out is lost with a restore or the adoption of another copy, and the guest runs on.
- A stopped guest may stay on a fenced host while another host is unreachable and room is short.

## What is left

Agents of 0.2.0 cannot be asked about their storage, nor can hosts that a controller of 0.2.0 serves. A mount or a voter can fail just after its answer. An image is only
looked for, and not checked. A VM that crashes on a cordoned host goes by the voters' reachability, which is seconds old. Neither it nor a VM of a fenced host has its
destination's mount tried first, so it may lose 20 s there. In both cases the VM is down already.
