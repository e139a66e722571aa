# The data path: buffered TLS, several channels, and a guess that did not pay

**The problem.** `giant.toml` needs 3 GB/s through TLS, and `one-vm.toml` must cost no more CPU than QEMU. One core
does AES-128-GCM at 4.8 GB/s here, and there is no kernel TLS.

Unless a table says otherwise, its figures are from a quiet 32-core AMD EPYC machine, three runs each, in turn.

## Buffer the socket, or let OpenSSL use it directly?

A TLS record holds at most 16 KiB. Straight on the socket, each costs a system call at both ends. With a 132 KiB buffer
between, eight share one, but every byte is copied once more at each end. Copying was 19% of the link's profile, so
the answer was not obvious. Both were built, and measured with `link_speed` (tests/transport/tcp), which runs one link
on loopback with nothing else. CPU is in seconds a GiB, for both ends.

| Link | Buffered, GiB/s | CPU | Direct, GiB/s | CPU |
| --- | --- | --- | --- | --- |
| 1 channel | 1.44, 1.24, 1.27 | 1.31, 1.54, 1.46 | 0.86, 1.11, 0.85 | 2.05, 1.63, 2.10 |
| 4 channels | 4.51, 3.85, 4.12 | 1.59, 1.88, 1.73 | 3.31, 2.73, 3.13 | 2.12, 2.54, 2.24 |
| 8 channels | 6.90, 6.96, 6.85 | 1.95, 1.83, 1.97 | 5.42, 5.59, 5.40 | 2.43, 2.31, 2.42 |
| 1 channel, 64 KiB chunks of scattered pages | 0.42, 0.41, 0.46 | 2.72, 2.84, 2.51 | 0.35, 0.37, 0.33 | 5.48, 4.72, 5.23 |

The buffer stays. The direct socket is in 3dc691b, and was removed by the commit "Remove the unbuffered socket". On a
Xeon with a load average of 65 the two could not be told apart by speed (8 channels: 4.1, 5.9, 6.7 GiB/s against 5.1,
4.8, 6.9). Buffers are borrowed from the thread only while they hold bytes, so an idle connection has none.

The same table settles one channel against many: one cannot fill 25 Gbit/s, and eight cost about a third more CPU a
GiB. So a link adds channels only as its window grows.

## A wrong guess: that the window was the bottleneck

The first run of `giant.toml`, on the busy Xeon, took 6.9 times its floor. A trace showed chunks taking 3.3 ms on average
and 0.4 ms at best: no queue in the network, yet a window that kept shrinking. So `Path` was changed to judge by its
quickest channel, and to keep bulk off the agent's thread. The next run was at line rate, but it had also been given a
higher CPU weight. Taken apart, with a VM a quarter of the size (drain over floor):

| Busy Xeon | Each chunk's own delay | The quickest channel's |
| --- | --- | --- |
| ordinary weight | 4.9, 6.8, 2.2 | 7.9, 4.0, 2.2 |
| high weight | 2.6, 4.0, 3.2, 1.8 | 2.6, 2.1, 2.0, 4.9 |

Eight runs of one later binary, on 12 of its cores, spread from 1.7 to 4.5, so that shows nothing.
A window four times as large did nothing
either (1.51, 1.41, 1.46 against 1.40, 1.45, 1.40), and on the quiet machine the baseline was already at line rate.
**No gain has been shown for the quickest-channel rule.** The machine had simply been short of CPU.

| `giant.toml` | Drain over floor | Pause, ms | Agent, MiB |
| --- | --- | --- | --- |
| baseline (ab97478) | 1.23, 1.18, 1.18 | 5.7, 5.2, 5.0 | 24 |
| ce62ca0 | 1.19, 1.20, 1.20 | 5.7, 5.6, 6.9 | 24 |

Of the 20% over the floor, 6% is state that changed and was sent again, and about 5% is packet headers.

## Against QEMU

QEMU 7.2 with TLS and a 10 ms limit. Time and CPU include the destination's start-up, and CPU includes the guest.

| `one-vm.toml` | Time, s | Pause, ms | CPU, s a GiB |
| --- | --- | --- | --- |
| baseline (ab97478) | 1.08, 0.39, 0.43 | 2.9, 2.1, 2.5 | 6.63, 2.55, 2.62 |
| ce62ca0 | 0.40, 0.39, 0.41 | 2.4, 2.2, 2.7 | 2.37, 2.49, 2.63 |
| QEMU, 4 channels | 2.76, 1.55, 1.59 | 7.6, 12.2, 10.5 | 4.78, 4.31, 3.88 |
| QEMU, 8 channels | 1.36, 1.18, 1.34 | 10.1, 10.4, 10.9 | 4.19, 4.30, 4.60 |
| QEMU, 16 channels | 0.76, 0.81, 0.78 | 16.7, 14.9, 15.3 | 4.21, 4.33, 4.26 |

QEMU's transfer alone, with 16 channels, took 0.37 to 0.43 s: as long as Baton's whole drain.

The baseline's first run was the first on a fresh virtual machine, whose memory its host had yet to supply. That
matters more than anything in the data path: on the Xeon, clearing such pages was 38% of the profile, and the same
binary cost 1.8 s a GiB on memory that had just been freed and 4.6 to 4.9 otherwise. QEMU went from 2.7 to 5.3 in the
same way, and a first comparison there had it ahead on CPU because it ran just after 4 GiB had been freed.
`scripts/bench` now rests between runs.

## Left to try

The link's own CPU is 43% AES-GCM, 28% kernel and 19% copies. OpenSSL 3.0 does not use these processors' VAES
instructions; later versions do. io_uring was not tried: with eight records to a call, system calls are no longer
where the time goes.
