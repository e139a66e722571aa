# Getting 40,000 hosts attached, and attached again

**The problem.** 1,000 hollow hosts worked at once. At 10,000, on a machine at load 90, 5,881 hosts attached in the first
10 s and 375 in the next 50. Half the controllers' time was in OpenSSL: they began every handshake at once, each caller
timed out and called again, the store's stream starved, controllers took each other for dead, and that moved more hosts.

## What was tried, in order

The shared machine's load swung between 60 and 370, so small differences there mean nothing. Full-size runs were on an
idle machine of 32 cores.

| Change | Result |
| --- | --- |
| Turn off Abseil's deadlock detector (5 to 8% of profiles) | Gone from the profile. Kept |
| jemalloc or mimalloc (glibc's allocator was 25% of a profile, jemalloc is 9 to 12%) | 2,000 attachments cost a controller 11.4 s with glibc, 13.0 with jemalloc, 14.0 with mimalloc: noise. Kept jemalloc, on the profile alone |
| No TLS session tickets | 14.8 s against 12.8: noise, and it needs a global OpenSSL setting. Dropped |
| Hosts spread their calls, back off after timeouts, and are told a fallback controller, which saves a redirect | Still collapsed at 10,000 |
| A hollow process makes six calls to a controller at a time (`switchboard.h`) | 10,000 attached in 35 s; takeover 16.9 s at load 75 |
| A turnstile in front of gRPC: eight connections, then wait for a call to ourselves | **Full size, run 1: never started.** Attachments fell to 30 to 130 a second |
| The turnstile's own call gets a private connection; first come, first served unless the line is long; idle hosts send one heartbeat in 10 s; one gRPC poller for each hollow process | **Run 2: started, but was cut off unfinished at 540 s.** 13 cores in use with nothing happening, 40% of the controllers' share in waking threads |
| Heartbeats go out in batches, and hollow hosts wake on a grid | **Run 3: exit 0 in 427 s.** API p99 525 ms, takeover 110 s: both miss |
| Above 10,000 hosts, a controller's heartbeats to idle hosts slow to one in 8 s | Not measured at full size |

The switchboard is honest only as far as it stands in for each host having its own CPU. It also holds back the crowd that
a controller meets (to 120 calls at once at full size, and now 320), so the turnstile has not been shown to withstand a real one.

## Wrong guesses

- *That handshakes were the whole cost.* With the machine far from saturated, attachments still slowed as hosts were
  added. gRPC 1.51's poller takes one socket event, wakes another thread to take the next, and goes to work. So a process
  hears events no faster than the kernel wakes threads, whatever its cores, and far slower on a busy machine. This is
  inferred from profiles and from rates that follow the load, not measured directly.
- *That newest-first was always right for a line.* The turnstile's own call was stuck at the bottom of it, and so timed out
  each time: exactly 32 connections a second got in.
- *That sending a heartbeat is cheap.* `strace` showed as many reads as writes, twice as many as messages heard. It fits
  gRPC answering each message with a window update. So a controller heard 6,000 events a second, not the 1,250 planned.

## The second round: 110 s to 7 s

**Where a handshake goes.** In a profile of a controller, a quarter of the time was OpenSSL 3.0 parsing certificates, much
of it for session tickets that nobody uses. One handshake in memory, in milliseconds, three runs each:

| | Host: making its context | Host | Controller |
| --- | --- | --- | --- |
| As gRPC sets it up | 1.1 to 1.2 | 1.0 to 1.1 | 1.4 to 1.5 |
| No tickets, and the authority left out of the chain. **Kept** | 1.1 to 1.3 | 0.75 to 0.85 | 0.73 to 0.82 |
| Also a provider that lists few decoders (`fe448f5`, removed in `babecc6`) | 0.7 | 0.7 | 0.67 |

The provider saved a controller under a tenth, and would have narrowed which keys work in the whole process. So dropping
tickets, which the first round took for noise, was most of the gain.

**Not built.** A standby connection needs 20,000 descriptors in a controller, and 27,000 after a failure; the limit here
is 20,000. A ticket from one controller is no good at another, and gRPC offers no way to share their keys. Our own framing
on Asio would have made heartbeats cheaper, but as a second protocol beside the one that legacy peers speak.

**Who polls.** One controller on 8 cores, greeting a crowd; hosts a second, on four machines in turn:

| One poller (`27bef45`) | And the turnstile's thread polls while it waits, never sleeping (`c369b4f`). **Kept** |
| --- | --- |
| 780, 870, 580, 560 | 810, 1,080, 780, 730 |

**Every run at full size.** "Kept waiting" is how long the virtual machine's cores waited for real ones.

| Design | Kept waiting, s | API p99, ms | Crash, s | Pause, s | Exit |
| --- | --- | --- | --- | --- | --- |
| Cheaper handshakes, a 4 s heartbeat, three pollers | 3,357 | 781 | worse of the two: 141 | | **1**: migrations missed their deadline |
| One poller and its helper; guests go home at 300 a second; 8 admitted a round | 19 | 99 | about 7 | 12.8 | 0 |
| Later pages of a listing from a follower; 24 a round | 14 | | | | **1**: a host was called unreachable in the cold start ([bugs.md](bugs.md)) |
| That fixed (`ef70f0a`) | 12, 8 | 112, 100 | 7.2, 7.0 | 12.0, 11.1 | 0, 0 |
| 12 a round, and hosts keep to a silence of 6 s (`acd636d`). **Kept** | 35, 6 | 95, 75 | 7.3, 7.1 | 28.5, 9.8 | 0, 0 |

The first two rows are **not** a fair comparison of three pollers with one: the first machine was starved. It did show the
symptom that we had inferred. With no fault under way, a controller using under a core and its core thread 13% busy, a
quarter of the API's calls took over 100 ms. One poller has not been run on such a machine, and three not on a quiet one.
At 10,000 hosts on 8 quiet cores they were level: p99 49 to 62 ms against 52, and 6.5 to 6.7 s against 6.9.

- In the second row, three quarters of the slow calls came as the crashed controller returned and listed the store. etcd
  3.4 applies no write while it walks its index for a page. Asking a follower cut them from 737 to 50.
- Admitting 24 a round instead of 8 greeted hosts a tenth faster, but 860 to 1,600 calls were slow during takeovers, against
  under 50. A bug in placement, since fixed, added load to those runs too.
- The clients are not what is measured: no Python process passed 55% of a core, and at 1,000 hosts their p99 is 11 ms.

**What is left.** After a pause, 2 s pass before any host can know, and 10,000 greetings at 1,300 to 1,450 a second take the
rest. In the run of 28.5 s, ten hosts took over 17 s. We take it that they waited out a whole call, and then tried the paused
controller in its turn: a host does not remember which one it lost.

**Wrong guess.** That more connections a round would shorten a takeover. The missing 2 s were in the host, which waited for
two heartbeats whatever silence it was told.

## The third round: the tail after a pause

We traced every call of 20,000 hollow hosts, with a full fleet's heartbeats, and squeezed the takeover onto six busy
cores. Of the paused controller's 5,200 hosts, 99% were served in 11.6 s and the last in 21.3. The guess above was right
for one host of the six stragglers. Each began the same way: the newest caller is served first, so the earliest wait
until the crowd has gone, and their calls time out if it takes 8 to 10 s.

| What a straggler did next | Now |
| --- | --- |
| Waited up to 4 s, to spread calls that were spread already | Waits half a second at most, the first time |
| Called the paused controller, one time in three | Calls the one that it called longest ago |
| Or was redirected to its rack's, and waited up to 4 s again | Is kept as a guest until the takeover is over |

An idle host's silence also went from 6 s to 5.5, which starts the greetings half a second sooner. On five busy cores,
99% were then served in 11.0 s, and the last in 11.1.

**At full size the target is still missed.** `fleet.toml` with the trace, three runs, each of which exited 0:

| Seed | Kept waiting, s | API p99, ms | Greeted a second, after the pause | Pause, s: 99%, and the last | Crash, s |
| --- | --- | --- | --- | --- | --- |
| 1301 | 135 | 113 | about 1,000 | 12.8, 13.5 | 8.2 |
| 1302 | 929 | 196 | about 800 | 21.2, 23.6 | 14.9 |
| 1303 | 116 | 115 | about 1,150 | 11.4, 12.1 | 10.1 |

The machine's cores were kept waiting far longer than in the second round's kept runs, and the old code was not run on it,
so these say little about the change. What they show is that **the rate of greetings is what misses the target**: 10,000
hosts between 1.7 s and 10 s need 1,200 a second. In the first and third runs the last host came within a second of the 99th
percentile.

In the second, guests began to go home after 15 s, while others were still waiting, and some of those waited out a second
call. We infer that the guests, being newer, went ahead of them. Guests now stay for 19 s from when the controller is
declared dead, not 13.5. That has not been run at full size. On three cores at a load of 50, the last host took 93.8 s
before it and 49.2 s after, but the machine's load differed too much to credit the change. In the first of these, and in
the crash of seed 1302, other controllers' hosts also lost their streams: 5,885 and 30. The shorter silence may have a part in that.

**Tried, and not kept.** A second thread at the turnstile greeted 700 to 850 hosts a second, against 680 to 1,250 with one:
noise, on a shared machine. It wants a quiet one.

**Afterwards, on our own machine,** with the 19 s: seeds 981 and 1701 had an API p99 of 80 and 65 ms, and their slowest
takeovers took 8.0 and 8.1 s. So the misses above were probably the machine's, though no run in turn shows it.
