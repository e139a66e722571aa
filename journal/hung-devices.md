# A device that hangs, and a channel that closes

## The problem

One stopped device process left its guest running until a migration began, and then froze it for good. The VM's process
has one thread, and it waited for every device's reply, without a limit, in ten places. The watchdog, the guest's socket
and the agent's commands all belong to that thread. So the migration outlived its deadline and a cancel.

Separately, any connection to a VM's `agent.sock` displaced its agent, and the agent never dialled again. The guest then
confirmed no write, while the VM was listed as running.

## Waiting for a device

| Option | Why not, or why |
| --- | --- |
| A timeout on each wait | The smallest change, but the guest would stand still for the whole timeout, and no pause would be recorded |
| A thread for each device | A host has thousands of devices, and the state that they share with the guest would need locks |
| **A command waits, and the process does not** | Chosen. The rest of the command runs when the devices have answered. The attempt's later commands queue behind it, except `renounce` |

Three short waits remain, at the end of a pause, before a checkpoint and before an audit, since each must record one
consistent state. They end after about 10 ms if no device that is waited for is at work.

Nothing was needed to bring a device back. Each request already said which mode and step the device should be in, and a
device answers in order.

## Hung, or slow

A plain timeout must be short enough to beat a deadline of a few seconds, and long enough for a host that is starting
2,000 VMs. No one figure is both. The kernel knows the difference: a starved process is runnable, and a stopped or
deadlocked one is not. So a device gets 1.5 s if it is not at work, and 30 s if it is. The wait is counted in samples that
the VM's process takes, so a host that is paused for a minute does not find all its devices hung when it wakes.

A hung device on the source ends the migration at once, since another destination would not help. Such failures are
quick, and the drain's usual five tries would be spent in 2 s of backoff. So `device` gets twenty.

## Spinning, or blocked in the kernel

A device that spins is always at work, so it had the full 30 s. But a starved one uses no processor time. So a device is also hung once it has
computed for 1.5 s beyond what its reply could need: 150 ms, and its writes at 100 MB/s, and its whole state at that rate if it was told to regrow or shrink. Only the answering thread's
time outside the kernel counts, and at most 100 ms a sample, since a stolen processor may charge its whole absence to the thread. In
`spinning-device-stops-the-guest`, the migration now fails with `device` after 2.5 s.

**An uninterruptible sleep keeps its 30 s,** because starvation causes it too. A sound process with two threads that collapse pages, as a device's do, was run at
nice 19 on one core with eight spinners. Within four minutes it once stayed in that state for 2.4 s while using no processor time, presumably behind a lock whose holder
was starved. Nothing bounds that, and the process's own statistics do not show whom it waits for. The kernel's pressure figures were turned down on paper: they average over processors, so
one starved core hardly shows. The guest does not wait meanwhile; only the report is late.

## The channel

The process now hears no caller while an agent is connected, and afterwards only one that says `attach`. We did not let a
valid `attach` displace a live agent: two agents that both redial would take the VM from each other for ever.

A closed channel is treated as a lost agent, which the handover rules already cover. What is new is that the same agent
comes back with its attempt in memory, and may have missed any answer. The process's first event says whether it gave up,
and so stands in for the answer to `give_up`; `renounce` and `reinstate` are sent again. With either of these two parts
taken out, the simulator finds a migration or a VM that is stuck within 20,000 migrations.

## What was measured

A run with 107 hangs of 0.2 or 4 s, aimed at both hosts in all five phases, kept every promise on a 32-core machine that
was busy with other work. 111 migrations completed and 46 failed with `device`. The guest went on without a device 21
times, and the longest pause was 165 ms, against a budget of 300.

At first the simulator reached the new branch too rarely: 620 hangs gave 8 failures, because most were over before a
device is called hung. Half of them now last 3 s longer.
