# Where a full drain loses time

## The problem

`drain-2000` at 2 ms took 1.25 times its floor, with a p99 pause of 63 to 75 ms. The targets are 1.12 and 40. We believed that
[a sixth less processor time](leaving-congestion-to-the-kernel.md#why-the-port-takes-13-and-not-115) would close the gap. **Nothing below has moved the drain
time or the pause**, and it saves only 5% of the processor time. What we did learn is where the time goes.

## The limit, and the losses

Headers cost 4.6% and state that is sent again 4.5%, so 1.09 is the least possible. We read the source racks' uplink counters ten times a second, in three runs on a quiet
machine. A full uplink reads 96% there.

| When | The uplinks carried | Cost, in a floor of 38 s |
| --- | --- | --- |
| The first 2 to 6 s, while 2,000 processes start and all 27 cores are busy | 30%, rising to 85% | 1.5 to 2.5 s |
| The middle, with 22 to 25 cores busy | 83 to 93% | About 3 s |
| The end | The slowest rack stays over 74% until its last 2 s | 1 to 2 s; and 4.4 s more in one run, which lost an attempt |

`drain-500`, with two racks of sources and three of destinations, holds 96% throughout and takes 1.11. So the middle is the largest loss, and the cores are not all busy then.
Our guess, untested: eight source uplinks feed nine destination uplinks, each host sends to one or two destinations chosen with no regard to their rack's load, and so little is in flight that
a crowded destination rack leaves source uplinks idle. Late wakes would look the same. Running it with twelve destination racks would tell the two apart. ([The guess was right](keeping-sources-apart.md).)

## What we tried

Commits 594231bd and 7d18cdaa have the switches, and in `journal/x` the scripts that split pauses and read the uplinks.
At full size, on a quiet machine, one run each on seed 8411. "All" is one destination at a time, chunks of 60 KiB, a queue of 3 ms that does not grow with
migrations' own queue, no kernel pacing, scheduler slices of 3 ms, and a warm-up before each pause.

| | Drain over floor | Pause p50, p99, longest, ms | Attempts lost | CPU s a GiB |
| --- | --- | --- | --- | --- |
| Before | 1.23 | 17, 66, 117 | 0 | 29.4 |
| All | 1.24 | 13, 49, 121 | 0 | 27.5 |
| All, with Reno | 1.27 | 15, 54, 255 | 1 | 29.1 |
| That, with pacing and slices of 0.2 ms | 1.24 | 15, 67, 144 | 0 | 28.1 |
| All, with Reno and chunks of 32 KiB | 1.25 | 13, 50, 126 | 0 | 29.0 |
| 319d4b82, on another such machine; and on two more seeds | 1.25; 1.40, 1.26 | 16, 65, 155; p99 83, 58 | 1; 1, 0 | 29.4; 28.8, 28.0 |

The rest is from single runs of one rack of ten sources, on a very busy machine.

| Change | By itself | Kept |
| --- | --- | --- |
| Padding on an idle path before a pause | The slowest pauses were of small VMs that had waited for a device, so TCP was back in slow start. Their last state took 10 ms and not 17; p99 32 and not 44 | Yes |
| Chunks of 60 KiB, to one destination | Only with Reno, 3 ms and no pacing: a quarter fewer chunks and packets, and a tenth less agent time. With 256 KiB, half as many chunks again saved only 5% | Yes, but not beside tenants, who then kept 0.39 in the simulator |
| Not clearing unknown fields from routine frames | It was 3.9% of an agent's time | Yes |
| The rack's shortest round trip | Hosts that started late took 7 to 10 ms for the idle round trip, and not 3, and sent up to four times their share. At full size, nine hosts of the slowest rack now finish within 2 s. Not timed by itself | Yes |
| No kernel pacing until a loss | No clear saving. Three of six unpaced runs at full size lost an attempt, and neither of two paced ones; the causes were not traced | No |
| A queue of 3 or 4 ms that does not grow | Probably most of the shorter pauses above. But a 30 Mbit/s link was only 73% used, and behind a tenant's queue of 10 ms migrations got 9% | No |
| A rest between chunks for hosts whose share is under a chunk; and with weights squared | 1.116 and 1.132, against 1.120 | No |
| Shares cut by a quarter | We guessed that they added up to more than the uplink. They add up to 94 to 106% of it | No |
| Reno, for larger offloaded packets; longer scheduler slices | Nothing | No |

An agent's time is flat: of its main thread's, TLS has 27%, `send` and `recv` 17%, its own decisions 16%, parsing 6% and new pages 5%. It spends about 0.2 ms for each wake, and
most wakes remain when there are far fewer chunks. The next things to try are choosing the next destination by its rack's queue, and starting destinations' processes more slowly.

## Before and after

All that was kept, with other work on the data path and the control plane, in turn on a quiet machine, on seeds 8431 to 8433. Each commit ran under its own runner. No run lost an attempt or broke a promise.

| | Drain over floor | Pause p99, ms | CPU s a GiB | API p99, ms | The cores waited for the machine's host, s |
| --- | --- | --- | --- | --- | --- |
| 1252ac9a | 1.37, 1.26, 1.25 | 56, 73, 66 | 30.4, 30.3, 29.5 | 150, 172, 205 | 10, 4, 4 |
| 84f441a1 | 1.28, 1.26, 1.29 | 55, 76, 60 | 28.8, 28.4, 29.1 | 123, 147, 236 | 5, 1, 11 |

The most that one guest lost rose from 138, 160 and 439 ms to 153, 614 and 477. That was not traced.

## Three ways in which a VM was held up

- **Tenants who cut their demand** by over half hold a host back for a minute. This is still open. We let the memory of their old rate fade if holding back had not brought them up to half in 4 s
  (319d4b82 has that). But on `capped.toml` with one tenant flow they then kept 0.58, 0.48 and 0.42, and 0.45 is required. It is reverted, and the last two seeds now keep 0.58 and 0.54.
- **A pause that needs over four fifths of an uplink** waited for its whole rack, since the other hosts keep 15%. They need that when reservations follow one another for ever. So only every third
  reservation leaves them 2%, and only for a second.
- **A silent host's part of a rack's cap**: see [the bug](bugs/racks-cap-holds-up-an-easy-vm.md).
