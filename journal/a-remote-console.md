# A console from any machine

**The problem.** `vm console` worked only on the guest's host, and each move began an empty log. On an installed cluster it said that there was no cluster.

## The path

| Option | Why not, or why |
| --- | --- |
| The command line dials the agent | Operators would need a route to every host, and agents their own checks of operators' roles and revocations |
| A stream through the controllers | Each hop needs flow control and a way to resume, and a session dies with its controller |
| **Numbered calls, which any controller repeats to the VM's owner** | Only the guest's process has state. Roles, revocation and bounds are those of every other call. A call through a second controller waits up to 20 ms each way for gossip |

A session is the receipt of `OpenConsole`, so it is audited, known to every controller, and bound to one caller and one VM, with no new record.

Console traffic shares a host's stream with its writes, and a host that sends over 4 MiB/s is read late. Charging for bytes would not prevent that, since many waiting reads can be
answered at once. So calls are counted as they go down, and each answer is at most 4 KiB.

## The history

| Option | Why not, or why |
| --- | --- |
| A log on the shared storage | It would outlast a crash, but a mount that hangs would hang the process, and the last bytes would still have to cross in the pause |
| Sent during precopy, with only the rest in the pause | No cost in the pause, for a new frame and a new step in both ends' state machines |
| **The latest 64 KiB in the handover** | Two lines at each end. It adds 52 us at 10 Gbit/s and 0.5 ms at 1 Gbit/s, by arithmetic, and the prediction of the pause counts it |

Input that QEMU has not yet read is in neither its state nor the guest's. The process takes it back out of the socket as it stops the guest, and sends it along.
