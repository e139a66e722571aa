# Comparing a guest's memory under KVM

**The problem.** With `--compare-memory`, no Linux guest could move under KVM. Every pause ended in `checksum`, with advice to check the
hosts' memory and network cards. Dumps of both sides differed in five bytes of one page, and so did those of plain QEMU to QEMU.

**The cause**, read in Linux 6.1's `arch/x86/kvm/x86.c` and QEMU's `migration/savevm.c`. Once a destination's QEMU has read the whole stream, it gives KVM each
vCPU's registers (`cpu_synchronize_all_post_init`). For `MSR_KVM_WALL_CLOCK_NEW`, `kvm_set_msr_common` calls `kvm_write_wall_clock` whoever sets the
register, and that writes the time and a new version into the guest's memory. Baton hashed after that.

| Option | Why not |
| --- | --- |
| Leave the record out of the hash | Its address is in a register that QMP does not give, so the stream would have to be parsed. The next such record would need the same again, and a source of 0.3.0 hashes everything |
| Turn kvmclock off for such guests | The flag is there to test the guests that people really run, and running ones have it on |
| Forgive a small difference | A lost write can be small |
| **Hash before KVM has the registers** | Chosen |

The destination holds back the stream's last byte, which ends the description that follows the last device. QEMU has then loaded all memory and has not
touched KVM's vCPUs. Every byte is still compared, and the digest is what it was, so a guest that 0.3.0 booted moves too.
A drained socket does not show that QEMU has acted on what it read, since it reads 32 KiB ahead. It reads again only when it has, so two bytes are held, and sent one at a time.

**A second write, on the source.** QEMU 10 fetches the registers only after it has last read the dirty log. If a vCPU's thread is preempted in
one of those calls, `kvm_steal_time_set_preempted` can set a byte of the guest's record of stolen time, which is then never sent. This was read, and
never seen. With the flag, the source now has QEMU fetch the registers before it goes on, by `info registers -a`.

**Naming the pages.** A hash for each page would put 2 MiB for each GiB into the pause, and asking the source afterwards would hold the guest for
another exchange. So the source sends 4 KB: for each of 251 groups of pages, the sum of their hashes and the sum weighted by page number. A page that
is alone in its group is found from those two, and the rest are counted. The stream's own digest goes with it: if that agrees, the network is not
to blame, and the advice is to suspect the source's dirty tracking. Each page is now hashed twice; what that adds to the pause was not measured.

**Tests.** `tests/lab/incidents/compare-memory-fails-under-kvm.py` and `scenarios/compared-memory.py` under KVM; `MissedWrite`, `MemoryDigest` and `HeldEnd` in `tests/qemu`.

## Who is to blame, and how long it takes

Once pages went apart from the stream, the source hashed each before its agent sent it. An untracked write between the two reached the destination, whose hashes then differed, and that was reported as damage on the
way. The summary now uses the same hash of a page as the running digest, so its sums add up to what that digest should be. If they do not, the write was on the source. Without the flag the two
causes cannot be told apart, and the message names both (`WriteBeforeSending`).

The comparison was also missing from the predicted pause: a guest of 128 MiB was predicted 31 ms and took 95. A constant rate would be wrong by a factor of ten between a host and an emulated one, and holes read faster than
data. So each attempt times 8 MiB from across the guest's memory, and counts that rate for both hosts (`RealGuest.ComparingItsMemoryCountsInItsPause`). On a busy machine, pauses of 91, 452 and 624 ms were then predicted as 101, 378 to 513 and 563 to 715.
