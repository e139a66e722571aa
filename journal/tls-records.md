# OpenSSL's copies, and pacing on fast paths

**The problem.** `fast-host.toml` took twice its floor, and 1.3 times the CPU of `baton-roofline`. The guess was the kernel's networking and wake-ups. But the machine is simply full: Baton and the roofline both keep about 25 of its
32 processors busy, so time follows CPU. In a profile on a Xeon with OpenSSL 3.0, the cipher was 25% of all samples and the channels' system calls 17%. Copies in the channels were 10%, and libssl with its allocations about 4%.

`SSL_write` copies a record into its own buffer, encrypts it there, and hands it to a BIO, which copies it into the socket's. `SSL_read` does the reverse, and Baton then copied the bytes once more, past the cache.
Each run of pages also had a record of its own, and a real guest's runs are often single pages.

| Option | Why not |
| --- | --- |
| Kernel TLS | The kernel that we measure on lacks it, so it could be neither timed nor tested |
| OpenSSL straight on the socket | [A system call for each record](data-path.md#buffer-the-socket-or-let-openssl-use-it-directly) costs more than the copy |
| Decrypt straight into the guest's memory | Bytes would land before their tag was checked, perhaps over a good copy of a repeated chunk |
| A protocol of our own, with larger records | It would need a version, and a review that TLS has had |
| Take the records over after the handshake, as kernel TLS does | Built, in 337a8261, and **turned down**. It saves 15% of a link's CPU with the wire unchanged. But it replaces the library where that matters most, with 200 lines keyed from OpenSSL's key log. Kernel TLS is the library's way to that gain |
| **Gather scattered pages into one `SSL_write`** | Chosen |

That work found that OpenSSL never replaces a key by itself, though AES-GCM is good for only 360 GiB, which one channel of a 2 TiB guest can pass. A connection now asks for a new key every 2^24 records.

`link_speed --channels 2 --gib 4` on a busy Xeon with OpenSSL 3.0, in turn. CPU seconds a GiB, for both ends:

| | `SSL_write` and `SSL_read` | Records in place |
| --- | --- | --- |
| Long runs of pages | 1.63, 1.60, 1.60 | 1.36, 1.39, 1.35 |
| `--run-pages 1 --chunk-kib 256` | 2.24, 2.23, 2.24 | 1.36, 1.35, 1.36 |

Gathering alone, in three later pairs while the machine's load fell, took scattered pages from 2.25, 2.12 and 1.34 to 1.76, 1.07 and 1.12: about a fifth, since the load changed within the second pair. It does nothing for long runs.

The first version of the records gained only 6% on long runs: GCC 12's `std::ranges::copy` from constant bytes had become a loop over single bytes.

## Pacing, channels and the window

Each row adds one switch to those above it. A quiet machine of 32 AMD EPYC cores with OpenSSL 3.0; seeds 6901 and 6902, **one run each**. The switches and the script are in 05e0093b.

| `fast-host` | Over the floor | CPU s a GiB | |
| --- | --- | --- | --- |
| Before, [on another day](fast-hosts.md#on-the-present-transport) | 1.96 to 2.01 | 3.97 to 4.10 | |
| Records in place | 1.84, 1.94 | 3.52, 3.82 | Turned down afterwards, so the product is slower than these rows |
| No pacing for packets that only changed places | 1.77, 1.91 | 3.38, 3.71 | Kept. `ss` showed the peer reporting nearly every retransmission as a duplicate |
| Channels by the last window's rate, not the average | 1.72, 2.01† | 3.33, 3.79† | Kept, but only while the rate grows |
| 10 ms more window, less twice the queue that pings meet | 1.71, 1.88 | 3.35, 3.67 | Dropped. It put 52 MB in flight on a link of 25 Gbit/s |
| A channel for each 200 MiB/s, not 400 | 1.68, 1.77 | 3.34, 3.58 | Dropped, as within the noise, and more channels cost a single path more. It deserves three pairs |
| `baton-roofline`, beside the second seed | 1.47, 1.61 | 3.16, 3.39 | |

† Its cores were taken away for 7 s, and the others' for 3.4 s at most.

With the first four together, `one-real-guest` at 25 Gbit/s and 2 ms went from 1.24 and 1.28 times its floor, with the records alone, to 1.22 and 1.23. Its link is full from 0.35 s on, and was from 0.45.
Of what is left, 0.12 s is the destination's QEMU starting, 0.2 s slow start, and 6% headers and pages that go twice.

At 2 ms, `fast-host` went from 3.3 and 3.5 times its floor to 2.9 and 3.1, with a third of the processors idle and about 18 Gbit/s to each of two destinations.
The busiest `baton-delay` used 5 to 7 s of CPU in drains of 6.4 to 8.8 s, so the emulated delay may be the limit there.

## What is left of it

With OpenSSL's own records again, dfcc808e took 2.10, 2.07 and 2.02 times the floor of `fast-host`, and 4.1 to 4.2 CPU seconds a GiB; the roofline took 1.40 to 1.43, and 3.1 to 3.2. That is no better than the figures from before this work.
They were of another day, and the two were not run in turn. So **the changes to pacing and channels have shown no gain in `fast-host` beyond the single runs above**, and the records were most of what those gained.
`one-real-guest` at 2 ms took 1.25, 1.26 and 1.25 times its floor, against 1.30 before.
