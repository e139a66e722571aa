# A VM process for QEMU

`baton-qemu` runs the shared handover over an unmodified QEMU 10.0.2. Everything here ran under emulation, on one machine.
[docs/real-guests.md](../docs/real-guests.md) says what it does.

## QEMU's stream is one more device

Agents count streams from `devices_of(spec)`, which adds one for a real guest. So the scheduler, the windows, resuming and the gate needed no
change. The alternative, a second kind of memory in `Outflow`, would have gained a window that is sized by the path, and was not built.

A device's stream has an end in each round, and QEMU's has none: held in precopy, it sends dirty pages for ever. Three things make rounds of it.

- `avail-switchover-bandwidth` and `downtime-limit` are set so that QEMU reads the dirty log only once 64 KiB are left. Each `MIGRATION_PASS` is then the end of a pass.
- A round ends at the second such event. The first only ends the pass in which QEMU was parked, whose figures are old.
- QEMU's `remaining` is as old as its pass. The estimate adds the guest's rate of writing, measured between passes, times the time since. With a floor
  of 2 MiB/s, even an idle guest that was parked for long gets a fresh round before its pause.

Reads are answered when they have something. Answered at once, as a simulated device's are, an empty one would end the round.

## No return path

The plan was to carry QEMU's return path between the hosts, exactly once across a change of link. With Baton's own `stop`, none of it is
needed. The acknowledgment is never given, so the destination throws it away. The last message, SHUT, says only that the destination has
loaded, which Baton checks by the digest. So the source's process writes that itself.

## Undoing a pause

A stopped guest needs no acknowledgment, so QEMU switches over if its migration thread ever runs while the guest is stopped and little is left
to send. The test makes 10 migrations with 3 undone pauses each, at a load of 100 to 200 on 32 cores.

| Parked means | Running means | Runs that failed |
| --- | --- | --- |
| The socket's queue is full | The event RESUME has come | 5 of 8 |
| A thread is blocked in `sendmsg` | The same | 2 of 8 |
| The same | `cont` has been answered too | 0 of 33 |

In all but one of those failures QEMU had begun its switchover, which ends the attempt; the other was a timeout whose cause was not seen. We
first blamed the queue: a full one does not show that the thread has come back to write. That was at most part of it. We then inferred that
QEMU sends RESUME before it changes its run state, so that a read just after the event finds the guest still stopped. The queue was not tried
again with that fix. It has another fault, though: after a partial read, the thread may stay blocked while the queue is no longer full.

The handover gained one method, `Sender::trouble`, for an attempt that fails while its guest is well.

## Keeping a disk whole

**When may a source that gave up resume?** The claims drop its copy only if the destination had claimed alone. That is enough for a simulated guest,
which confirms nothing before then. A real one writes to its disk as soon as it runs.

| Option | Why not |
| --- | --- |
| The destination claims before it runs | It puts a synced write to the shared storage in every pause |
| It runs with its disks held until it has claimed | QEMU has no such state, and the guest would still talk to its clients |
| The source looks at the image's times | They are cached by NFS, and a write to a raw image need not change them |
| **The source resumes only on a refusal that says that no grant arrived** | Chosen, and [replaced since](claiming-before-running.md). It costs no time. A destination that dies in the round trip before the grant costs the guest a restart that it did not need |

**Two VMs, one image.** QEMU's locks lapse while a VM is stopped and between its two hosts. A check in the controller would need an index, and would
not survive a restore. A link beside the image, made once, gives the image to a name, and the claims already give that name to one process.

**One folder, on the claims' storage.** A list of allowed folders would let two hosts each have a local file of the same name, and a guest would
arrive on a stale disk. The claims' storage is the only place that Baton knows to be shared.

## Throttling

`auto-converge` froze a parked guest in the prototype, and `stop` opens the gate. `SIGSTOP` would stop the migration's thread too. A cgroup's
quota needs a delegated threaded cgroup. So the vCPU threads are held with `ptrace`, which needs no privilege for a child and ends with the tracer.
A thread may be held with QEMU's big lock, which delays the migration's next pass by up to 10 ms.

## KVM

On the development machine `/dev/kvm` opens, and no guest runs. So the probe has the firmware run until it resets the machine. There it fails
earlier, on `-cpu qemu64,enforce`; the path on which KVM works has never run. Hosts offer real guests only with `--qemu`: it is a choice about
who may run code there, and the probe costs each agent's start 0.15 s.

## A destination that never ran the guest

At first only a live agent could say that no grant had come. A `kill` of the destination's agent in the handover then restarted a guest that had never
run there, although the process knew better. It now says `never_ran` as it exits, and without an agent it waits, with its QEMU gone, to tell the next.
A restart is left for the death of `baton-qemu` itself, or of its host, in that round trip. [The claim now decides that too](claiming-before-running.md).

## Devices

The simulated devices are driven by the same `sim::Machine` as in `baton-vm`, with one page of memory, and `WholeSender` joins that to QEMU. So they regrow
and are acknowledged by code that the simulated VMs' tests cover. The guest reaches them by a serial port, and not by the prototype's `ivshmem`: QEMU
does not track writes to that, and a mailbox would have had to be restored after each load. It reads their state; they compute nothing for it.

## The blackout

A client that asks every 2 ms always has a request in the source's tap during the pause. QEMU reads that one and drops it, so the tap's queue is
no use, and a packet socket records instead. Sent again under the client's address, a frame would teach the switches that the client is on the source.
QEMU's own announcement comes when it has loaded, before the grant, and would steal the address from a source that then resumes; so it is turned off.

One guest of 256 MiB, 6 migrations, on 32 cores at a load of about 30: the client's socket counted no retransmission, pauses were 12 to 14 ms where seen, and the
longest waits 93 to 130 ms. The new vCPU thread had by then used 108 to 132 ms of processor time, nearly all in user mode. We take that to be the
emulator translating the guest's code afresh, which KVM would not do. It was not profiled, and the run was not repeated without the recorder.

## What was run

All on a shared machine at loads of 25 to 250, so no time here is a benchmark.

| Run | Result |
| --- | --- |
| 1,000 migrations of four guests that dirty 20 MiB/s and do direct disk I/O, two with two vCPUs, comparing all memory | No difference, 186 undone pauses, no attempt lost. A page changed behind QEMU's back is found (`TheFullComparisonFindsAPageThatTrackingMissed`) |
| `kill -9` of QEMU or `baton-qemu`, on either host, in four phases | No synced write lost, and a restart only where the rule says |
| Debian 12 with GRUB and systemd on qcow2, 2 GiB, 2 vCPUs, writing and syncing over ssh, moved 6 times | The session stayed open, every checksum held, `vm stop` shut it down, and `qemu-img check` found nothing. Pauses of 38 to 146 ms |
| A guest that dirties 150 MiB/s on a link of 400 Mbit/s, with `needs_throttle` | Moved in 19 s, after steps of 75, 94 and 99%. It needs little processor time to write that much, so the first two hardly slowed it |
| `real-guests-faults.toml`, seeds 1 to 11, 16 faults each | Nine passed. Seeds 8 and 9 each had one pause over its budget, of 322 and 925 ms, and broke nothing else |

In those two, `baton-qemu` took 76 and 786 ms from the grant to `cont`, where it usually takes 0.2. It asked the tap for its header's size there, and every ioctl on a
tap waits for the kernel's one lock on all network devices, which each tap that is made or removed holds. That call now comes before the grant. The stall itself was never traced. But `strace` of
both processes, in two migrations and six undone pauses, shows all eight ioctls on the tap before the source gives up, where the watchdog still covers them, and none from then
until the guest runs, nor as a source resumes.

## On the new transport

8b7192da, on a shared machine at loads of 180 to 500, unless a row says otherwise.

| Run | Result |
| --- | --- |
| `real-guests-faults.toml`, seeds 7501 to 7510. It now also kills QEMU and `baton-qemu`, on either host, in each of the five phases | All passed: 360 faults, 836 migrations, 174 restarts, and none of 21,176 synced writes lost. The longest pause with no fault was 111 ms. Seeds 7100 to 7106 had passed on earlier commits |
| `real-guests-100.toml`, seed 7401 | 100 at once, all completed at their first attempt, and no connection broke. Pause p99 78 ms. The emulators were starved: 3.5 times the floor, and blackouts of 1.5 s, 3.9 s at worst |
| 1,000 migrations with all memory compared | No difference, 200 undone pauses, no attempt lost. The same at 95ba386a, with 194 |
| A page zeroed on the destination during the pause | A checksum mismatch ends the attempt, and the guest runs on. It is now a test |
| A guest that dirties 100 MiB/s on a link of 400 Mbit/s, on an earlier commit | With the default allowance it lost 600 ms to throttling, and its migration ended as `stalled`. With `needs_throttle` it moved in 7 s, and lost 1.4 s |

At such loads a restarted guest can take a minute to boot. In five of the ten seeds, over half of the migrations with no fault recorded no wait of a client,
which we take to mean that their guest was still booting. A quiet machine would put more writes in the faults' way. A killed process also leaves the host's page cache, so
these runs show that Baton never runs a stale copy on a disk, and not that the storage keeps what is synced.

The small fault workload that the tests run is a drain of one guest at a time, and not timed migrations. A drain tries again until it is done, so every fault finds its phase however slow the machine is.

## Not done

- The pause and the blackout [miss their targets](against-virsh.md). The 100 guests have not been timed on a quiet machine.
- A flush of the disks just before the pause might shorten it. The stock Debian's longer pauses were not looked into.
- `migration explain` and the progress view call QEMU's stream a device.
- The console is not carried by the API, so it is reached only on the guest's host.
