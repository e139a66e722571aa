# An independent review of handovers, recovery and the store, with disks that hang

It is of 14ffe45, on real processes, on a busy machine. No VM ran twice, and no confirmed write was lost. Eight bugs were found.
One kills a VM that nobody deleted, which then recovers. Six need a disk that hangs.

## What broke

| Name | What happens | Showed | With `--control` |
| --- | --- | --- | --- |
| `agent-takes-another-vm-for-the-one-it-adopts` | An agent in a new pid namespace opens a VM's noted pid there. Deleting that VM kills another (P17) | 3 of 3 | 0 of 2 |
| `hung-member-keeps-the-others-out` | A leader whose disk has hung still says that it leads, so restarted members try to join only through it. Two restarts stop a store of five (P57) | 3 of 3 | 0 of 5 |
| `hung-member-gives-joiners-an-old-list` | The same end, if the hung member's address sorts first. Each joiner's etcd exits, it seems for that member's old list of members (P57) | 3 of 3 | 0 of 2 |
| `recovery-waits-for-a-hung-checkpoint` | A VM that has died waits to open a checkpoint that it does not need, and cannot be drained (P4, P13) | 3 of 3 | 0 of 2 |
| `dying-vm-waits-for-its-checkpoint` | A VM whose device has died does not exit, and is listed as running (P24, P51) | 3 of 3 | 0 of 2 |
| `agent-waits-for-a-hung-disk` | An agent that starts on a hung data disk does not attach, so its guests confirm no write (P4, P16) | 3 of 3 | 0 of 2 |
| `hung-checkpoint-keeps-a-host-from-draining` | A checkpoint's write cannot be killed, so a drained host is not safe to reboot, and its VM cannot be deleted (P4, P37) | 3 of 3 | 0 of 2 |
| `pauses-in-a-row-starve-an-easy-vm` | Pauses that each ask for quiet follow one another, and an easy VM misses its deadline on an idle link (P28) | 4 of 4 | 0 of 3 |

Each wait was watched for 30 to 60 s. The second bug needs etcd to hang in its log and not in its database; its script sees to that.

## What held

| What was run | Result |
| --- | --- |
| `check-promises`, seeds 710000 to 710010 and 710020 to 710022, with 3 to 5 faults at once | All 14 passed |
| Kills and pauses of agents, VMs, devices and controllers, pauses of etcd, and resets of links, each aimed at a handover. Round trips of 0 to 40 ms, with and without a legacy host | 7 runs, 1,826 faults, 4,058 moves and 189,748 confirmed writes. None was lost, no read was stale, no old copy took an input, and all settled |
| Stores of three and five on ext4 disks that hang, fill, fail, lose what was not synced, or come back old or empty | 15 runs and 171,379 confirmed puts. None was seen lost, and no revision went back. Four runs ended early with a member out, before their last check: two for the third bug above, one for the first lead below, and one because the test left a disk full |
| VMs of odd shapes, whose devices regrow and shrink, killed beside migrations, with checkpoints that were damaged or cut short | 4 runs. 134 starts from a checkpoint, 147 replays, 170 moves and 2,393 audits all had the digest of `baton-reference` |
| A power cut on two voters' ext4 disks as a VM first runs on the third host, with the store rolled back and that host's agent dead | 12 runs, 4 with full disks. The rollback was noticed each time, and the VM ran once and kept its data |
| a0802c0: an agent restarted at random in three pid namespaces, one of them nested, with its own `/proc` or a foreign one, `hidepid`, no `/proc/locks`, a user namespace, and two run directories | 284 restarts, of which 155 got in. No VM ran twice |
| b9c51ccb: an attempt fails while the controller or etcd is paused, and the controller is killed just after | 7 moves, each complete within 2.2 s of the restart. It is not known that the cluster's clock went back in any |
| `grant_needs_quiet`: a source's agent is killed or frozen in a pause that asked for quiet | Once each. Another source's VM moved within 5 s |

## Leads

- If the member whose address sorts first is paused, a joiner takes about 46 s, since its first try is too short. This was run, and costs only time.
- Read only: a new VM on a host with a hung disk should never start, and never be tried elsewhere.
- Read only: an agent with a hung disk waits for the threads that write its position, both at SIGTERM and when it starts again after a restore.
- Read only: an agent that moves from a container to the machine takes a stranger's process for each VM's at once, since the noted pids are small.
- Not tried: a member that hangs just after another was added could give that one's next etcd an identity that has since been removed.
- Not tried: partitions together with hung disks, and the leads of the earlier reviews about garbled logs.
