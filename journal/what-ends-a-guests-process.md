# What ends a guest's process

Promise 7 says that Baton never ends the only copy of a VM. Several bugs broke it in the same way: something acted on a fact that had been true, or
forgot one that still was. This is every place on a host that ends a VM's process, found by following `Hypervisor::kill`, every signal that is
sent, and every exception that leaves a VM's loop. It comes from reading; the last section says what was tried. What a record may order is
[the controller's side](what-orders-a-vms-end.md).

## What the agent's evidence rests on

- **The process says who it is**: cluster, VM id, lineage and epoch. A record counts for a process only if it `describes` it. An adopted process that
  has not answered is ended by no record.
- **A restore makes the agent forget every record** before it hears of another, and a restored record orders nothing until it has been made
  current under a new lineage. A view that is older than one already seen is ignored.
- **A renamed host owns nothing**, so its copies are unrecorded, and are left alone.
- **An upgraded agent is a restarted one.** It keeps nothing but what the process, the storage and the record say.

## In the agent

| Where | It ends | On this evidence | Why that is not stale |
| --- | --- | --- | --- |
| `with_process` | A copy that has been succeeded | The record describes it, at a higher epoch | Epochs only rise within a lineage. A false fence can raise one |
| `as_owner`, `reconcile` | A VM that is deleted | `deleting` in a record that describes it; or in the record under which this agent has just launched it | The id tells VMs of one name apart. The second case is forgotten with the record |
| `follow_power` | A VM that is to restart | `restart_epoch` is the process's own, and the storage has just taken a write | The next process has another epoch. An order that an older agent ignored, or that a backup brings back, is the controller's to withdraw |
| `follow_power_cut` | Any copy: running, given up, starting or arriving | The power is `OFF` in a record that owns it, launched it, or holds its attempt | A start sets the power in the record that gives the new epoch |
| `resume_once_claimed` | A copy that gave up | The newest claim is another process's, there is proof that it has ended, and its end file does not say `never_ran` | The storage never goes back, and the end file is read after the proof. No record is needed, except for a destination of an older version |
| `advance_destination` | An arriving copy that is dropped | This agent has never told it to run | No other agent can tell it. Once it has the grant, a failed mount ends it only while the source is alive |
| `with_spent_process` | A process with no guest left to run | It said `never_ran` or `powered_off`, or this agent dropped it; and the storage has that | Neither can become false |
| `end_unrecorded` | An unrecorded copy | An operator named its lineage and epoch | The order is not stored, and the copy must still be unrecorded |
| `Agent::on_superseded` | Every copy that is not known to be unrecorded | This very run was fenced | A fence names a run, and a restarted agent has another |
| `VmProcess` | One that it has just launched and cannot watch, or an arriving one whose memory it cannot map | Its own failed call | A start is tried again, and an arrival has a source |
| `VmProcess::on_process_exit` | The rest of the process group | Its leader has exited | The group still holds the VM's lock, or is an unreaped child |

A signal goes through a pidfd that was checked against the VM's lock. A process in another pid namespace is told `die` on its own socket.

## In `baton-qemu` and `baton-vm`

| Cause | Which copy | Remark |
| --- | --- | --- |
| The agent is lost | One that has never run | It first carries out all that the agent sent. A real guest's then waits to say `never_ran` |
| Wrong, damaged or unloadable state; a grant for another seal | An arriving one | The source has its copy |
| A spec, image, tap or memory that cannot be had; a device that hangs at the start | One that has not run | |
| QEMU refuses the first `cont` for a second, after `stand_down` or the loss of the agent | One that has not run | No `cont` is outstanding, and none has succeeded |
| QEMU exits, or says that the guest needs a reset; a device dies | Any | The state is gone already |
| `baton-qemu` dies | Any | QEMU gets SIGKILL from the kernel, since no guest may run without its watchdog |
| The newest claim is of a later epoch | A real guest that runs, and that no agent pings | [Only a fence brings that about](false-fences.md) |
| Any other exception | Any | See below |

The last row was the dangerous one, since it needs no evidence at all. For a guest that has run, these can still reach it: an answer from QEMU that is
not QMP or was never asked for; a refusal of `query-migrate`, `migrate_cancel`, `announce-self` or `system_powerdown`, which we have never seen; a failed
read of the guest's memory with `--compare-memory`; and running out of memory.

## What this found

| Finding | Now |
| --- | --- |
| A source dropped its copy unless the record happened to say that no grant had come | [The storage decides](claiming-before-running.md) |
| `never_granted`, `never_ran` and a power-off were in one agent's memory | They are in [the end file](bugs/switched-off-guest-boots-again.md) |
| So was the fact that no process had begun under a new epoch | [The record says it](bugs/restarted-agent-keeps-a-vm-that-it-cannot-start.md) |
| A given-up guest whose host was renamed did not find itself in the claim | It goes by the process's identity (`AGuestThatWasGivenUpResumesUnderItsHostsNewName`) |
| The power button of a hung QEMU, or a shortage of descriptors, threw | [Neither does](bugs/a-failed-command-cuts-a-guests-power.md) |
| A restart ended a VM whose end could not be written | [It waits](bugs/restart-ends-a-vm-whose-end-cannot-be-written.md) |

What else `Custody` remembers only saves a repeat, times a retry or fills in a report. An agent that loses it asks the process again, refuses the attempt, or counts afresh.

One gap is the other way round. A process says who it is only once its guest runs or is meant to stand still. So if QEMU hangs in its first `cont` and the agent is then
restarted, no record reaches that process, not even `vm stop --force`, and an operator must kill it. Ending a process that has not been identified would be worse.
