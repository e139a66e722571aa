# Review of the fixes to adoption, hung disks and pauses

At 5c39546, on real processes, by other routes than the fixes' own scripts. Nothing ran a VM twice, ended one that was not
deleted, or lost a confirmed write.

## Found

Each showed in at least three runs of three, and not with its trigger left out. Only the first is caused by a fix.

| Script | What happens |
| --- | --- |
| `downgrade-spoils-a-hosts-position` | The earlier version keeps the checksum as an unknown field, and writes it after later positions. After the next upgrade both files fail it, and a VM that is down stays down with every host up. Shown with the real earlier agent too. |
| `agent-cannot-end-on-a-frozen-disk` | On a frozen file system the position's writer cannot be killed. The agent can neither end nor start itself again, and keeps the next one out. |
| `agent-hangs-on-its-disk-as-it-attaches` | The main thread still reads the data directory at its first welcome. |
| `agent-takes-another-users-process-for-its-vm` | An agent that is not root watches another user's process that has the VM's noted pid. The dead VM is listed as running. |
| `recovery-waits-for-a-slow-checkpoint` | Reads of a second each are never given up. A VM of 48 MiB was still down after 40 s. |
| `line-of-long-pauses-holds-up-an-easy-vm` | An easy VM waits a second for each slow VM that is in line, and misses its deadline. |
| `restarted-source-hides-a-long-pause` | If the source's agent restarts while in doubt, a pause of 4 s is reported as 2 ms. |

## Held

- **VMs of another pid namespace.** Eight were adopted. They survived a move out and back, a killed process, a dead device beside a frozen
  one, a freeze during a migration, a restore and a drain. One that was deleted while frozen kept its name until it had ended.
- **Disks that come and go.** Two runs of 110 s, on three and five hosts, with data disks that hung and came back, agents, VMs and devices
  killed, and 473 moves. No read was stale or invented, none of 23,245 confirmed writes was lost, and all settled.
- **Voters.** After a rollback, two hosts of three started without their disks. The stale record started nothing, even after the
  controller restarted, and the rollback was noticed once the disks were back. In a pair or alone, such a host recovers its VMs, and in a pair they can leave it.
  A new VM waits for the disk, and a drain waits for that VM.
- **Passing a long pause.** 36 easy VMs moved beside one with much dirty memory, or with a second device that stops at once and has 60 MB
  to send, from its own host or another. Their longest pause was 56 ms, and none was undone.
- **Time to stop.** A deadline only 150 ms longer than the stop was met. An extended one let the VM move, from a legacy host too.
- **Rests.** 32 VMs from three hosts moved over a round trip of 60 ms, in 9 s against 8.6 s before. Rests for a source that had nothing to send failed nobody.
- **A source that is frozen again and again.** Six legacy VMs moved beside it. Before the fix all six failed.
- **Floods and reservations.** One mixed run of each, on a slow link, moved every VM, as before the fixes.

## Seen, and not followed up

- A device that takes 8 s to resume was moved under a deadline of 3 s. The grant was in time, but the guest stood still for 5 s past it.
- A legacy VM that regrows, and has no time to stop, fails with `legacy_regrowth`. The upgrade that is advised would not help it.
- A deadline that is shortened during a stop is reported as "paused for 3.0 s", where the guest lost 6 s.
- By reading: a checkpoint's read that no signal ends leaves a thread in the recovered VM, which would then keep its host from draining.
