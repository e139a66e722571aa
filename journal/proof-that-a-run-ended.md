# Proof that a run has ended

**The problem.** A second agent with a live host's name and certificate, and another run directory, was registered as
the host's next run. It found no VMs, so it started them all again. Our own error message advised that flag. The same
assumption lets a new run refuse an armed attempt, or say that a copy is gone, while the process lives.

**Where to check.** Guarding each kind of write would leave the next kind unguarded, and the clone would still displace
the real agent. Every write already requires the latest run, so the check is made once, before a run is registered.

**What could serve as proof**

| Evidence | Verdict |
| --- | --- |
| A file on the disk, or `/etc/machine-id` | A clone has it, and an empty disk has not |
| Waiting until the old agent is silent | A paused or cut-off host is silent too, and VMs outlive their agent |
| The run directory's locks | Another directory, or a wiped one, shows none |
| An abstract socket, a file in `/dev/shm`, a semaphore, a process id | Each is hidden by a namespace that containers normally replace |
| Byte-range locks on the kernel's files for the user and time namespaces, and on the run directory | Chosen within one boot. One file in common is enough, it needs no privilege, and an agent can tell when it has none in common |
| The firmware UUID alone, with a new boot id | Only root can read it, some machines have none, and some boards share one |
| The UUID and the cards' permanent addresses, with a new boot id | Chosen across boots. A new board or card costs a fence |

**A challenge, and not a list in the Hello.** A Hello that listed what the agent saw could arrive after another agent had
registered, and say nothing of that one. The answer to a challenge names the revision of the host's record, and counts
only while the record has it. It costs a restarted agent one more round trip.

**One lock id for the host's life.** Our first design drew one for each run. VMs outlive several agents, so the third
agent would have looked only for the second's locks, and missed a VM that the first had started.

**Not tried:** a real reboot, and real firmware. The tests describe machines to the agent with `--machine-root`; the
locks and the namespaces in them are real.
