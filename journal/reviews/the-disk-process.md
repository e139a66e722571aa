# An independent review of `baton-disk`, and of the pause that a destination measures

It is of ddec603 and 78b5474, as they stand in ed9fc87, on real processes. No data was lost. A name with hyphens is a script, and each passes
with `--control`. "Before" is ae4e04c.

## What broke

- `recovery-reads-one-piece-at-a-time`: a checkpoint is now read serially, and each piece keeps its allowance. At 80 ms a read, a VM of 512 MiB was
  still down after 60 s (2 runs of 2). Before, it took 10.7 s, and its journal takes 2.4 s. On a sound disk, 6 GiB took 10.5 to 12.8 s against 4.2 to 4.9 s.
- `full-disk-has-no-room-for-the-locks`: a disk that can take no new file at the upgrade never gets its `.locks`, so its host votes no more. With two
  such hosts of three, a migration fails (3 of 3, and once with a real upgrade). Before, it completed.
- `next-move-hides-a-slow-handover`: if the VM moves again before its dead source is back, the destination's figure is dropped. A pause of 2.5 s is
  neither shown nor counted (3 of 3). limits.md says that this takes a restart of both agents.
- `paused-agent-invents-a-long-pause`: with the source's agent paused after its grant, the guest ran after 0.1 s and confirmed a write. Baton says that it moved
  in 145 ms and paused for 5.1 s (3 of 3). It did so before too. With `--destination` the new figure is too long in the same way (3 of 3), though
  the guest's clients do wait there.

## What held

Each was run once, unless it says otherwise.

- **Faults under load.** Three runs of 110 s, with eight VMs that moved, kept all of 45,000 confirmed writes, and settled. Agents and VMs were killed, and each
  `baton-disk` was killed and paused at random. Two runs froze ext4 disks, one of them with the programs on it. The third replaced the programs under running agents, in both directions.
- **The promise check**, on seed 934001.
- **The fix's own cases.** `agent-cannot-end-on-a-frozen-disk --restore` and `hung-read-keeps-a-host-from-draining` pass, and failed before.
- **Pauses beside checkpoints.** Of 73 moves among 18 VMs, 49 began during that VM's checkpoint. The longest pause was 20 ms, against 25 ms before, and none was undone.
- **An ordinary user**, with no new privileges. With a read-only disk the agent starts and a VM recovers. Under a limit on processes it starts as readily as before.
- **A VM that is deleted** before its source is back keeps the destination's figure.

## Changed tests

- **The promise check is looser, in a file that was not changed.** `one_vm` in `faults.py` picks any process of the VM's group, which now may be a `baton-disk`.
  `kill_vm` then notes the VM as killed although it lives, and `no_copy_is_ended_without_cause` excuses its end from then on. It should leave that program out. This was read, not run.
  The change to `guests.py` is as strict.
- **`lasting_processes`**, in `test_upkeep.py` and `test_local_cluster.py`, covers every process that was covered. It would not notice the end of an agent's `baton-disk`.
  `vm_processes` is as strict.
- **The rig's `pids`** leaves out a child only if its parent is listed, so no leftover is hidden. `device_pids` is stricter.
- **`recovery_test.cc`** allows `.locks` and nothing else. The fuzzer, `scripts/fuzz`, `launch.py`, the two tests that copy programs, and the move of `slow_disk.py` are as strict.
- 78b5474 changed no existing test.

## Leads

- An agent that can start no process does not delete a checkpoint, says nothing, and does not try again. Those of a deleted and a moved VM were still there
  8 s after the limit was lifted. Before, they were deleted. This was run once. By reading, a shortage of descriptors does the same.
- An agent exits if its `baton-disk` is killed as it starts. That was seen once. After a restore, nothing but a service manager would start it again.
- A killed or missing `baton-disk` is reported as "check that disk".
- Read only: if `baton-disk` must itself be read from the hung disk, the child that starts it hangs with its parent's locks and memory.
- Not run: systemd itself, which prepares `StateDirectory` on the data disk before each start; a full XFS; a shortage of descriptors.
