# Compressing a VM's first copy

A rack's uplink bounds a real drain. In four stock Debian guests, zstd left 38% of the memory to send at level -3, 30% at 1 and 28% at 3, at 0.59, 0.45 and 0.24 GB/s a core.
LZ4 left 44%. Sent as it was, that memory took three times as long as under QEMU with zstd. But the main number is incompressible and short of processors, and must not pay.

## Where to compress

| Option | For | Against |
| --- | --- | --- |
| In a channel's thread, as the chunk is written | No queue | The window and the caps are charged before the size is known. A slow level makes the link look slow, which then justifies the slow level. Channel 1 is on the agent's thread |
| In the VM's process | Close to the pages | Once for each backend, and it knows nothing of the link |
| **Ahead of the link, on idle threads** | The size is known when the chunk is sent, so no rate, cap or prediction changed. The link never waits | Up to 72 chunks an attempt are held; an idle thread can starve |

We built only the last. It needs no estimate of the link's rate or of the free processors: the kernel says which are idle, and a chunk that is not done in time goes as it is.
The link takes the oldest chunk and a thread the newest, so chunks stay in order and a starved thread holds up nothing.

Such a thread must never hold what the agent needs. It takes no lock, and the agent allocates and frees for it. It can still be preempted in a page fault, or delay the end of
a killed agent on a host with no idle core. We have seen neither.

Pages are copied before they are compressed. zstd reads its input twice, so a write to one page could otherwise damage another, which would never be sent again.

## What each part gains

`typical-guests.toml`, seeds 6801 to 6803, in turn with `virsh` on a quiet machine of 32 AMD EPYC cores, with Debian 12's OpenSSL. Level 3 was still in use, except where it says otherwise.
Without compression no drain can take under 1.046 times its floor.

| Drain over floor | 6801 | 6802 | 6803 | Longest pause, ms |
| --- | --- | --- | --- | --- |
| Baton, 4 cores a host (target 0.62) | 0.605 | 0.631 | 0.606 | 62 |
| The same, at level 1 only | | | 0.603 | 43 |
| `virsh 3,4,300,1` | 0.760† | 0.607 | 0.605 | 741†, 502 |
| `virsh 2,2,300,1` | | | 0.614 | 161 |
| Baton, 1 core a host | 1.61 | 1.49 | 1.22 | 67 |
| The same, at level -3 only | | | 1.52 | 48 |
| `virsh 3,2,300,1` | 1.63† | 1.78 | 1.94 | 201 |

† The machine's cores were taken away for 45 s during these. `virsh` without compression, on one core, was tried once then, and had not ended after 100 s.

- **With 4 cores Baton is level with `virsh`, and not ahead.** Both send about 0.55 of the state, so the uplink sets both times. One seed misses 0.62.
- **With 1 core it is 1.01 to 1.59 times as fast, where the target is 1.5.** The core is never idle, so almost nothing is compressed, and the link is not full. The time goes to emulating the guests, to hashing,
  to TLS and to clearing pages. Those are what to cut; compression costs more than the sending that it saves.
- **Level 3 was dropped.** We used it while no chunk waited. It sent 0.553 of the state against 0.554, for 13.2 CPU seconds a GiB against 11.4. Its two points on real memory were for chunks of 2 MiB, and ours are nearer 256 KiB.
- **A deeper queue** bridges spells in which no core is idle. With simulated VMs, two cores a host and a machine at a load of 50, a queue of 16 chunks sent 0.47 of the state, and one of 44 sent 0.42. Threads at nice 19
  sent 0.46 with the short queue, and at normal priority 0.42. These were single runs.
- **Idle priority has its price.** At that load the whole workload took 0.75 times its floor, and `virsh`, which takes the cores whoever wants them, took 0.68. (That `virsh` was not yet held to its hosts' cores.)
- **Real guests' single stream** is compressed too, but its window of 8 MiB leaves little room ahead of the link. It was measured only at that load, where it sent 0.87 of the state and shared pages 0.68.
- **Incompressible state.** In a profile of `drain-2000.toml` cut to 40 VMs, the queue and its samples were 0.85% of the agents' time, and a quarter of a percent of all. No thread was started.

## Wrong guesses

- Our first text, of words from a small vocabulary, shrank enough but took twice as long as real memory, and was no faster at level -3. Records with random keys behave as real memory does.
- We took `virsh` to be confined once its daemon was. libvirt gives each QEMU every core unless the definition names some, so the runner now does that for both ends.

## Left out

- A new protocol version. A flag in the `Welcome` is enough, and the simulator's hosts, which have no bytes, are unchanged.
- `Tally.sent_bytes` still counts state, since the planner compares it with a VM's size. Only the time left subtracts `saved_bytes`. It assumes that the remaining VMs shrink as the others have, and was
  off by up to two thirds when the encrypted ones went last.
- Free page reporting is off with `compare_memory`, since QEMU zeroes a reported page without marking it dirty. An earlier prototype sent 1,417 MiB with it, against 2,017, for a guest whose job had ended.
