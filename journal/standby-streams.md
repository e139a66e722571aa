# Standby streams, hedged reads, and a controller's start

## The problem

A lost controller's hosts each needed a TLS handshake with a survivor, which manages 400 to 450 a second. So a takeover at 40,000 hosts took 10 to 24 s, and
slowed the API meanwhile. A paused controller cost its API clients a timeout of 1 s. After all controllers restarted there was no API for 26 s.
[reconnection-storms](reconnection-storms.md) has the earlier rounds. Resuming TLS sessions saves only a third: 0.45 ms against 0.7.

## Standby streams

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How far a standby stream goes | A handshake and one message. The Hello comes only with the takeover | A full welcome in advance | That would double heartbeats and records, and the checks of a run and of its position must be fresh anyway |
| Where the logic lives | One class over two ports of the same kind | A warm connection inside the gRPC port | The simulator then runs it, and a controller can call hosts over |
| A paused controller | Its successor calls the hosts over once it has taken it for dead | Faster heartbeats | Controllers know after 1.2 to 1.8 s, and hosts after up to 5.5 |
| Which controller | The next for the rack among the live | The fallback in each heartbeat | That changes whenever gossip is 350 ms late, and each change would cost a rack its handshakes |
| Small fleets | None under 500 hosts | Always | Their takeover is quick already |

A host that arrives on its standby stream is not redirected, since a controller that has just crashed looks well for 350 ms more.

10,000 hosts, a pause and a crash, one run each at a load of 30 to 40:

| | Controllers | Last host served again, s | A controller's memory, MiB |
| --- | --- | --- | --- |
| Before | 4 | 4.5 | 643 |
| With standby streams | 6 | 1.7 | 721 |

The runs differ in their number of controllers, and in more. At 40,000 hosts a controller has 6,700 streams of each kind, at 120 KiB each.
A second loss within about 25 s of the first finds some hosts with no standby stream yet.

## At full size

`fleet.toml` with six controllers, in turn on an idle 32-core machine. "Before" is b501d9b0 with the same clients and dialling. "After" is bdc7e123, which also has the new transport and
everything else of that round, so no figure here belongs to one change. Reads were hedged in the first two seeds, and not in the third.

| Seeds 4301, 4302, 4303 | Before | After | Target |
| --- | --- | --- | --- |
| Last host served again, s | 10.3, 13.1, 20.7 | unfinished, 2.9, 3.1 | 2 after a crash, 4 after a pause |
| API p99, ms | 181, 191, 2,268 | unfinished, 121, 162 | 50 |
| A controller's memory, MiB | 1,765, 1,746, 1,768 | unfinished, 2,581, 2,592 | 3,072 |
| Sound hosts called unreachable | 0, 1, 0 | 0, 0, 0 | 0 |
| **Drain over floor** | 1.061, 1.071, 1.011 | **unfinished, 1.352, 1.295** | 1.02 |
| **Attempts lost** | 1, 0, 3 | **468, 399, 400** | |
| The cores waited for the machine's host, s | 20, 6, 15 | 14, 15, 4 | |

**The drain had become worse.** [The cause](bugs/hollow-links-kept-a-long-queue.md) was found later. In each later run, 370 to 440 attempts ended with a pause that was undone, and 22 to 29 were redirected from a host that was wrongly taken for slow.
In the first, 6 also ran out of time for lack of bandwidth, and the run had not ended when it was stopped after 500 s. Hollow processes lagged by over 100 ms only 3 to 10 times a run.

Both kinds of loss also showed before the new transport came in, in one run with standby streams at a load of 100 ([a-busy-controller](a-busy-controller.md#a-regression-between-dec5fe2-and-020)).

## Hedged reads

The command line hedges after 100 ms, since it pays a handshake for the second call. The runner's clients keep their connections, and hedge after 25 ms, as `docs/api.md` advises;
`api_hedge_ms=0` shows what a client gets that does not. They also send on a schedule now, so a stall counts in every call that it holds up, and p99s from before that are not comparable.

No hedge hides an election in the store. In the run above with standby streams, 879 of 69,628 calls took over 50 ms, and 400 of those fell in the election. The p99 was 56 ms. Reads that may be a few
seconds old, for callers that ask, would remove those. They are not built.

## A controller's start

The core thread takes about 12 µs for each host or VM, so 2.9 s for `fleet.toml`, before receipts. etcd 3.4 walks the rest of its index for every page, and the two used to take turns.
Now the next page is asked for before the last is applied, pages double up to 80,000 keys, and the followers serve them in turn. By arithmetic that cuts the walk over 480,000 keys from 24 passes to about 5.
Slices by key would need a guess at the names.

Meanwhile new connections are closed at once. Holding them in line instead would bury an API client under the hosts that come after it, since a long line is served newest first.

With 10,000 hosts at a load of 100, the slowest call across a restart of all controllers took 4.1 s, and the last host was served after 21.8 s.

## Hollow hosts with no turns

The first try nearly collapsed. In a cold start of 10,000 hosts at a load of 100, attachments twice fell to about one a second, and 560 hosts were called unreachable. 2,000 agents share one thread that
makes channels. It took them in order, and made one even for a call that had been given up. It now takes the newest first and skips those.

That was not enough at full size. On an idle machine `fleet.toml` took 213 s to start, against 66 to 80 with turns, and kept 24 cores busy. The run was cut off soon after, so it gave no other figure.
Hosts were started at 5,000 a second, and each needs about three handshakes: its first call, a redirect and its standby stream. We infer that calls timed out and were made again.
A process now starts a host only while fewer than 16 have yet to attach. At a load of 100, 40,000 hosts then attached at a steady 350 a second, in 110 s, and none was called unreachable.
Later calls have no turns, so a restart of all controllers at 40,000 hosts may still swamp one machine.

After the restart at 10,000 hosts, 53 stragglers were called unreachable 14 s in. The wait after a crowd now lasts longer in a large fleet.

About 1,000 connections a controller were left open with no call in that cold start, until the controller's sweep ended them. They seem to be channels that gRPC 1.51 does not close if
they are dropped late in their handshake. That was not confirmed.
