# A guest that reads is paused for up to a second, three times, and the loss is under-reported

Found by an independent test of the core, on 7f6ed569. It is open, and no fix has been tried. `reading-guest-overruns-its-pauses` shows it.

**How it shows.** A real guest runs `dd bs=32M iflag=direct` on a data disk whose volume steadily gives 40 MB/s, as a throttled cloud volume does. Nothing is
written, and the claims are on fast storage. Default settings. Pauses of 620 to 1,000 ms, with 28 to 39 predicted; each is undone and tried again, and the
migration fails with "the guest has lost 1000 ms of the 1000 ms that it may, and the pause would take 33 ms".

**How often.** 3 of 3 runs, 4 of 5 migrations. `--control` (no reading): pauses of 19 to 33 ms.

**Cause (read).** QEMU's `stop` (`qemu/machine/machine.cc`, `Machine::stop`) halts the vCPUs, and then drains every request in flight; `cont` waits behind it.
`Sender::report` (`qemu/sender.cc`, `set_stop_us`) predicts that only from the flush ahead, which does not wait for reads, counts only with writes
(`qemu/disk/flush_times.cc:25`) and skips read-only disks. An undone pause teaches the prediction nothing, so the same pause is tried again.
Both counts of the loss stop at the budget, as if a fault had stretched the pause (`hypervisor/handover/source.cc`, `count_loss`; `migration/protocol/source.cc`, `count_undone_pause`).

It is not the known overrun from writes that saturate the server, or storage that turns slow: the storage is steady, and timing a flush better would not help.
Large writes or discards in flight on a raw disk should do the same (not run). A guest that discards a qcow2 overlay without rest is rightly refused, since there the flush waits too.
