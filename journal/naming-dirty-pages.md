# A real guest's memory: QEMU names the dirty pages, and Baton sends them

## The problem

A real guest went as one stream through four single threads in a row: the source's QEMU, both `baton-qemu`, and the destination's QEMU. Each used about 3 CPU s for 8 GiB, led by
socket copies, wake-ups and hashing, so no window could get it much under 3 s. `one-real-guest.toml` took 17.8 and 18.6 s, and `virsh` with 16 channels 3.1 and 4.1.

## The two designs

Both were built as a throwaway relay between two QEMU 10.0.2 under emulation, with TLS and a digest. The relay is `tools/prototypes/multifd_relay.cc`, in the commit before the one that removes it.
One guest of 8 GiB, full and incompressible, on loopback with OpenSSL 3.6; a shared 32-core machine, at a load of 14 to 34.

| | Seconds | CPU s a GiB | Pause, ms | Seconds at a round trip of 2 ms |
| --- | --- | --- | --- | --- |
| One stream | 4.7, 5.1, 5.1 | 2.9 | 10 to 12 | 11.7, 13.7, 16.6 |
| QEMU's best with TLS | 1.36, 1.43, 1.37 | 3.6 | 5 to 10 | 3.0, 4.7, 5.5 |
| **Carry** 16 multifd channels as opaque streams | 0.95, 0.97, 0.82 | 2.0 | 20 to 22 | 2.7, 3.1, 2.9 |
| **Index**: QEMU names pages, and they go from shared memory | 0.56, 0.57, 0.62 | 1.2 | 7 to 11 | 4.4, 3.0, 3.7 |

The index is kept. It takes 0.6 of the time and CPU, since no page passes through a Unix socket. Its pages also take the path of a simulated VM's, so rounds, hot pages going last, resumed
transfers and compression serve both. Carrying would have needed 17 windows for each guest, and would have left the rounds to QEMU. It needs no shared memory, though, which has the costs listed below.
At 2 ms the prototype showed no lead for the index; it gave each connection a fixed share of the pages, which Baton's scheduler does not.

`x-ignore-shared` was not an option. It takes the block out of QEMU's bitmap, so writes by DMA would go unseen.

## What was decided on the way

All that is said of QEMU here was read in its source, at 10.0.2.

- **A preloaded library drops the payload.** Reading and discarding it cost QEMU 0.35 CPU s a GiB and filled the file's holes; a seccomp notification cost 0.12; the library 0.06 to 0.10.
  It also stands in for `socket` and `connect`, since multifd takes no descriptor and the confinement allows neither. It is embedded in `baton-qemu`, so there is no file to package or to mismatch.
- **The destination's QEMU has no multifd.** All channels are framed into one socket, so their order is known. The firmware's pages are put back into the main stream, in place of the flag that follows
  a sync. So there is still one stream, and a destination can start its QEMU before it knows how the memory will come.
- **QEMU is parked by a permit**, after each sync, where it does not hold its big lock. A full socket no longer parks it, since it writes next to nothing.
- **The library never fails a channel's write.** If one channel fails during a sync, another's thread can exit without posting the semaphore that the migration's thread waits for.
- **The first round grows as pages are named.** Naming 8 GiB takes about as long as sending it, so waiting for the list would have doubled the time.
- **The source hashes in `baton-qemu`, after the naming**, and not as the agent sends. That is a second read of the memory, but it keeps the check end to end, and it finds the pages of zeros.
- **Holes are read, not skipped.** The plan was `SEEK_DATA`. But it takes a page that is not up to date for a hole, and a page looks so while the kernel migrates it, or before Linux 6.4 collapses it.
  Both ends would then agree on zeros. That is from knowledge of the kernel, and was not reproduced. `pread` waits for the page, and allocates nothing.
- **Devices load only after `Finish`.** A first idea released them as soon as the pages' digest matched. But it can match while an older copy of a page, and then a newer, are still on their way.
- **Free page reporting changes a page without dirtying it**, so the hash and the copy could differ. At first the library made QEMU's hole punching do nothing while it migrated. But a guest reports
  a page only once, so one that moved again and again kept 200 MiB of freed memory for good, which a test found. Now the library lets the discard happen, and names the range at the next sync.
- **Guest memory is a file apart** from the bitmaps and windows. A guest that had taken over its QEMU could otherwise corrupt what the agent indexes by.
- **The last pages join the pause's round as soon as they are named**, so that they do not wait for QEMU's stream to end. At first that held until the attempt ended. The simulator then found a guest that
  its watchdog had resumed, whose pages were sent after `Finish`. It now holds only while a stream is open.

## What it gained

On 32 idle cores, in turn, with seeds 21 to 23 and Debian 12's OpenSSL. The commit is 43cea3f4, which has compression and free page reporting too. The CPU is from `/proc/stat`, for the whole machine.

| | Seconds | CPU s | Pause, ms | Target |
| --- | --- | --- | --- | --- |
| `one-real-guest` | 1.75, 1.62, 1.66 | 29, 30, 30 | 29.4, 31.8, 30.0 | Half of `virsh` in both: met, at 0.41 and 0.45 at worst. A pause of 30 ms: missed in one run |
| `virsh`, 16 channels; no other number was tried | 4.29, 4.32, 4.56 | 68, 74, 74 | 305, 278, 247 | |
| At 25 Gbit/s and 2 ms | 3.34, 3.33, 3.28 | 37, 41, 43 | 35, 35, 32 | 1.2 times the floor: missed, at 1.30 to 1.32 |
| `real-guests` | 16.1, 15.2, 15.1 | 229, 225, 222 | Median 43, 44, 46 | No slower: met. Its clients wait no longer: missed |
| The same at 76e21036 | 17.2, 17.4, 17.5 | 233, 236, 240 | Median 30, 35, 32 | |

The first run of `real-guests` had 71 s of its processors stolen. **Its median pause is 12 ms longer, and its median blackout 19 ms.** There were three suspects, and [the cause was another](#why-the-pause-was-longer).
QEMU loads its devices only after `Finish`, where it used to load them as they came. New guests have one more PCI device, the balloon. And the destination's QEMU now maps each page only as the guest touches it.
Under a load of 115 to 170 on the same number of cores, that drain was also slower than at 76e21036: 22.2 and 20.5 s, against 18.9 and 18.8.

Two later changes were measured apart. That was one guest of 3 GiB at 100 Gbit/s, with the whole workload on 4 cores of a busy machine, and Debian 12's OpenSSL. One run each, so differences of a tenth mean little.

| | CPU s a GiB | Samples in the agents' channels | In both `baton-qemu` | Of those, copying pages to hash them |
| --- | --- | --- | --- | --- |
| Every page read with `pread`, and allocated as it lands | 3.87 | 2,729 | 700 | 404 |
| Resident runs hashed in place; huge pages allocated ahead, from the source's list | 3.22 | 2,168 | 790, a third of them allocating | 115 |

QEMU's naming was under 2% of the samples. Most of the rest is the path that simulated VMs share: encryption, its copies, and the kernel's network.

## Why the pause was longer

Each message of both `baton-qemu` was timed, in `real-guests` with 12 guests on a busy machine. These are medians of one run each, in ms from `stop`.

| | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| The source's QEMU has saved everything | 8.1 | 8.0 | 7.6 |
| The destination has `Finish` | 13.3 | **18.7** | 12.6 |
| Its QEMU has loaded | 20.1 | 29.2 | 20.9 |
| It has verified, which now includes restoring the disks' cache modes | 20.3 | 30.7 | 22.0 |
| The workload's median pause | 28.1 | 35.0 | 27.8 |

**The hot pages went twice.** A Linux guest keeps about 1.3 MB dirty, however short the round. The last query marked them, and stop-copy sent them at once. A millisecond later QEMU named them again, and that round had to wait
for the first to land. Now the last round waits until the guest's last writes have been marked, but no longer than the dirty pages would take to send, so it can at worst cost what it can save.
Skipping pages whose hash had not changed was rejected: a page can be hashed, changed, sent and changed back.

**That was only part of it.** With all 24 guests, on a quiet machine and in turn, the median went from 48 ms to 45, 41 and 41, and 0.3.0 takes 33. The rest was not traced at that size. The balloon's load and the cache modes are some
of it. The drain is also shorter, so more pauses may meet a full uplink; that is a guess.

Of the three suspects, loading after `Finish` costs about 1.5 ms, the time in which the devices' 350 KB cross. In a profile of the 120 ms after the guest resumed, the kernel had under 3% of the vCPUs' samples, so mapping pages is not what clients wait for.

## The pause with 24 guests

**A wrong guess: that hot pages still went twice.** If the wait for the last writes runs out, they go again only after a round trip through a full uplink, and that is about the missing 10 ms.
So the wait now lasts a round trip longer. These are at 55b8aad7, in turn on 32 idle cores, with seeds 68201 to 68203.

| | Median pause, ms | Median time from `stop` to giving up, ms |
| --- | --- | --- |
| 0.3.0 | 33.5, 32.1, 30.4 | 24.8, 23.9, 22.0 |
| Without the longer wait | 43.7, 40.8, 41.5 | 34.2, 31.9, 35.6 |
| With it | 40.5, 41.6, 40.3 | 31.3, 33.4, 33.8 |

**That gains about 1 ms, which is within the noise.** It stays, as the right bound on the wait. The last writes are marked 1.3 ms into stop-copy, and with the longer wait no page was left dirty when the state was sealed.

One more run timed each message of both `baton-qemu`. These are medians of each step's end, in ms from `stop`. The column for 0.3.0 is the run of 12 guests above, so it is only a guide.

| | Now | 0.3.0 |
| --- | --- | --- |
| The last writes are marked | 3.0 | |
| The source's QEMU has saved everything | 9.5 | 8.1 |
| The destination has `Finish`, and all before it | 18.1 | 13.3 |
| It has hashed the last pages | 18.8 | |
| Its QEMU has loaded | 29.5 | 20.1 |
| It has restored the cache modes, by two commands of 1 ms each, and verified | 31.8 | 20.3 |
| The source has given up | 32.8 | |
| The grant has crossed, and the claim is made | 41.1 | |
| The guest runs | 44.2 | |

All of the excess comes before the source gives up; from there both releases take 9 to 11 ms. **Most of it is on the destination: 13.7 ms from `Finish` to its answer, against 7.0.** That is 0.7 ms of hashing, 2.3 for the cache modes, and a load that takes 3.9 ms longer.
The load has a balloon more, and no longer begins while the stream's last 260 KB cross; those two were not measured apart. Nothing of this has been removed. What to try, by the likely gain:

- Give QEMU the devices' state as it comes, once the last page has landed. That needs the count of chunks ahead of `Finish`, and so a change to the protocol.
- Restore the cache modes while `Prepared` and the grant cross. A refusal would then come after the source has given up, so the source should look for its cause first.
- Leave the balloon out of small guests, which have little to report.

## Tests

With `BATON_REAL_MIGRATIONS`, and every page compared in each pause, no page differed in 1,000 moves of four guests that write memory and use their disks, with 233 undone pauses. Nor did any in 300 moves
of a guest that also had network traffic, with 96 undone pauses, 15 broken links, 15 killed QEMUs and 15 killed agents. All were under emulation, and before the library named discards.

## What shared memory costs

- Most hosts give it no huge pages as it is touched. A thread collapses each 2 MiB once seven eighths of it are in use.
- KSM does not merge it.
- QEMU's own stream reads every page, on both hosts, and a read allocates shared memory. So in a move to or from 0.3.0 the newer host allocated the guest's whole memory.

## Giving back what QEMU only reads

| Option | Why not |
| --- | --- |
| Punch holes where pages are zero | It loses a write that comes between the look and the punch. Only a pause has no writer, and it has no time |
| Drop the records of zero pages from the stream | It needs a parser of QEMU's stream, and helps only a destination |
| `process_madvise` from `baton-qemu` | It needs `CAP_SYS_NICE`, which the packaged agent lacks |
| **`MADV_PAGEOUT`, from a thread of the library** | Chosen |

A hole that has only been read is a clean page, and reclaim drops it without swap; a written one stays. In a trial, 256 MiB were read and one byte written, and 4 KiB were left after 62 ms.
So there is no race to get right. A few pages that are still in another processor's LRU batch are missed. The cost is one more copy of each page that arrives in such a stream.
