# Moving guests that have VFIO devices

**The problem.** Baton's ledger and gate had met only simulated devices. QEMU puts real ones into its one stream, and its acknowledgment names no device.
When a device regrows at the wrong moment, QEMU 10 pauses the guest for the whole load, and 11.1 does that or fails. No physical device has been tried.

## Two designs

**Follow QEMU.** A Python relay fed a ledger from both QEMUs' trace events, held the vCPU threads by `ptrace`, and asked the devices through borrowed descriptors. It worked: 39 of 40 moves of
4 regrowing devices had equal state and no load in the pause, and one QEMU fell silent. It was a throwaway, and is not in this repository.

**Take the devices from QEMU.** By then QEMU had a preloaded library, for naming dirty pages. That now also passes each device's descriptor to `baton-qemu`, and answers three of QEMU's
ioctls itself, so that QEMU sees a device with an empty stream which obeys at once. Baton changes the states, and reads and writes the streams. This one is kept.

| | Follow QEMU, as measured with the relay | Take the devices |
| --- | --- | --- |
| Rests on | Trace events, which are no stable interface, and differ between 10 and 11.1 | The kernel's interface, and QEMU's use of `ioctl` |
| To the agent | Devices with offsets and no windows: a second kind in the scheduler and the destination | A stream with a window, as a simulated device has. The ledger, gate and stall detector needed no change |
| Loads | One after another, blocking the stream and the monitor: four of 2 s took 8.3 s | Side by side |
| Stopping | One after another: 442 ms for 16 devices of 5 ms a change, and 623 ms to abandon | Side by side |
| An undo sends nothing again | Only before QEMU's `stop` | Until stop-copy, so also once all devices are quiet |
| A device that declines to stop | QEMU resets it, and the guest runs on without its state | It keeps its state, and the attempt ends |
| A cancel | Starts the devices of a paused guest | Changes nothing |
| QEMU's threshold, and 11.1's legacy mode | Each must be steered | Neither matters |

So no events of QEMU's are parsed. `fuzz_vfio_devices` has a driver that answers anything, and a source that sends anything.
The cost is that Baton must keep QEMU's orders itself. They were read in QEMU 10.0.2 and 11.1.4:

- A quiet device may still write to memory and raise interrupts. So the last reading of the dirty logs, and the fetching of the vCPUs' registers, wait for `STOP_COPY`.
- On the destination a device takes its whole stream, then QEMU restores its configuration space, and only then does it leave `RESUMING`.
- Devices run before the vCPUs. But a guest that QEMU refuses to run goes back to its source, and devices that had run might have sent packets. So QEMU first activates the disks, which is the part that it may refuse.

## Smaller choices

| Choice | Instead of | Why |
| --- | --- | --- |
| A growth of the stop-copy size by over half a batch, once all are quiet, undoes the pause | Leaving it to the watchdog | mlx5 reports nothing in `PRE_COPY_P2P`, and a load that fits the budget would have gone unseen. A growth that proves innocent is allowed for from then on |
| The streams have frames that tell initial state from bulk | The driver's bytes alone | A load of initial state would have passed for a slow rate of bulk, and refused the guest |
| The prediction uses the shortest change of state so far, and this migration's undone pauses | The longest, or the latest | One slow moment would refuse the guest for good, since only a pause measures again |
| A guest's devices are stopped and started once before it boots | Knowing nothing until the first pause | A device with no precopy has no other change of state to time |
| The guest's memory is shared, and allocated in huge pages before QEMU starts | Private memory, as at first | Pages go from shared memory, and pinned ones cannot be joined later. A destination is given 2 s a GB for that |
| Under a kernel that cannot report regrowth, a device never enters precopy | Refusing it, as at first; or treating its dirty bytes as initial | That is nearly every kernel in service. And a busy device would never have opened the gate |

## What went wrong

- QEMU 10 sends devices' state over multifd by itself once multifd is on, and the first pause ended on an unknown packet. That is now turned off.
- The next moves, from 10.0.13 to 11.1.4, were rejected, and the devices were the first suspect. It was `virtio-rng`: since 10.0.13 every virtio queue has 1,024 entries, and 11.1 refuses more than its own.
  That holds for any guest that booted on such a QEMU, so the lab's boot on 11.1, and go to 10 and back.
  The override that 11.1 keeps for older machine types exists only for virtio-mmio, so no flag makes it load them. Placement now knows: a boot on such a host is noted in the guest's record, and follows it.
  To go by its present host's version would refuse guests that had only moved there, or whose host was upgraded under them.
- Debian's kernel lacks the bitmap through which a driver reports its DMA log, so the test driver answers that ioctl itself. QEMU's side of it is the real one.
- The test driver's first way to see a load in the pause missed one under plain QEMU, whose socket had buffered the rest of the stream. It now compares the two hosts' clocks, and sees that one.
- The first kills "after the grant" all hit the setup, since a device passes through `STOP` and `RUNNING_P2P` on its way to `RESUMING` too. That each took two attempts gave it away.
- The lab could switch a host on before its last emulator had let go of its files, and the host then stayed off.

## In the lab

All on three emulated hosts, one with QEMU 10.0.13 and two with 11.1.4, on a machine at a load of 35 to 120. The programs were built on Debian 12 and copied into one lab that stayed up,
so these scenarios have not been run by `scripts/lab test`. The budget was 10 s, or 20 for the kills. No guest or host reset by itself.

**The long run** had up to three guests with 8 devices each. It was meant to have 300 moves, and time ran out at 155. The median pause was 1.0 s and the longest 8.7.

| A device regrows | Moves | Regrowths seen | Pauses undone | Their median cost, ms |
| --- | --- | --- | --- | --- |
| Never | 33 | 0 | 1 | 5,707 |
| With its answer in flight | 32 | 32, each with a stale answer | 0 | |
| After the decision | 31 | 31 | 31 | 52 |
| As another stops | 30 | 28 | 27 | 44 |
| After the last query | 29 | 29 | 29 | 42 |

The scenario demands one attempt a move, and so **that run failed**: the watchdog ended one pause, and a second attempt moved the guest. The third host, which had no part in that move, took 6.7 s to start a QEMU
just then, in place of 2.5, so the machine is the suspect. An earlier start of the run also had a second attempt, from a stale NFS handle of an image that had been replaced by hand.
Five more moves with 8 devices and five with 16 passed, before the driver's better test for a load in the pause.

**Kinds of device.** Guests moved with no precopy, with no P2P, with a log of their DMA, as a PCI function behind an IOMMU, and under Linux with a disk and a NIC. A kernel with no
`PRECOPY_INFOv2` was imitated by a build that did not opt in. Devices that failed a query, declined to stop, hung, broke or regrew for ever each ended as the manual says.

**Kills.** Each end's agent and QEMU were killed in each phase from precopy on, and each agent twice in setup: 24 trials. Each end lost its power in four of those phases, all but the quiet one: 8 trials.
The guest kept its state, except where its only copy died, and each such restart was reported.
A destination that lost its power around the grant left the guest paused until it was back, 49 and 60 s later, since no power device was set.
A destination's copy is the only one from its claim, and starting the devices lengthens the time from there until the guest runs.

## What an independent tester found

| Find | How | What was done |
| --- | --- | --- |
| A reset that made a change of state fail left the device `RUNNING`, as mlx5's deferred reset does. Baton took that for the state in which the failure had left it, tried again, and would have run the guest with a blank device | By reading | A device that was stopped and is `RUNNING` after a failure has lost its state. In the lab the guest then boots again, and that is reported |
| A dry run passed a guest whose devices take too long to stop, which with published figures is the usual case. Only its process knew their times | By reading | The process gives them when a dry run inspects it |
| A driver that refused the state was sent it 27 times, and the migration ended as `deadline`, blaming the host's connection | In the lab | `device` is now counted as `rejected` is, so the migration ends after four tries, with the device's reason |

These held: a guest that rebooted in precopy moved at the second attempt; of two guests sent at once to a host with room for one, one went, as the dry run had said; no device
had two guests after the agent was killed; and `explain` named the one device of three whose load was slow, by its slot.

**The test for a load in the pause** can fail: the devices found one in each of plain QEMU's five long pauses, and in none of its three short ones. It is more lenient than the promise by two
things. It counts from when the device stopped, a little after the vCPUs did. And it takes the quickest journey of any record for no time at all. The devices now also say how long before
their stop the last load ended: with 16 devices the closest was 128 ms.
They also found the load of each device that has no precopy, under Baton, and `accelerators-that-differ` now demands that.

**But `accelerators-move` has not been seen to catch a wrong gate.** A build that acknowledged a batch before loading it passed the two moves for which there was time. On that crowded machine the memory took
so long that loads of 0.5 s had ended 10 s or more before the stop anyway. The moves with an undone pause, where the load is all that is left, were not reached. A load that outlasts the copy would make every move count.
