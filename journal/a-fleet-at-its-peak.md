# A fleet at its peak

This follows [a-busy-controller](a-busy-controller.md) and [standby-streams](standby-streams.md). Every controller still heard every migrating host, selectors by label visited the fleet,
and after a restart of all controllers an API client waited for its handshake behind 40,000 hosts.

**No change here was timed by itself.** The shared machine was at a load of 100 to 500, and the one comparison on an idle machine lost its baseline.

## Who hears a host's traffic

A controller that does not plan used hosts' rates only to forecast drains.

| Option | Why not, or why |
| --- | --- |
| A controller asks for reports while somebody reads from it | A single `drain show` would have no time left, since rates take seconds to measure |
| The planner stores its forecasts with the percentages | Thousands of one-host drains would come near the size of one write |
| **The planner gossips its forecasts** | They are fleeting anyway, and every controller then shows the same one |

From 2,000 hosts on, the others get only the share of progress that they had before, and whatever is news. By arithmetic that is about 500 reports a second, where 5,000 senders and their receivers made 10,000.
A new planner forgets the rates that it has heard in part, and gives no time left until it has measured.

Hosts are now indexed by label, and `work_test.cc` covers a list, a cordon and a change by label. Migrations, drains and the groups of an index are found by hash: comparing names had taken 18% of the planner's thread in a rollout.

## Who is let in first

| Option | Why not, or why |
| --- | --- |
| A second port for the API | Every installation and client would change |
| Tell hosts by their addresses | It fails behind NAT and on one machine |
| Hosts back off for longer | The last host is served later, and nearer to being called unreachable |
| **Agents offer a name by ALPN** | It is in the first packet, before any cryptography. Anybody can leave it out, so other callers get only every second turn |

## At full size

`fleet.toml`, seed 5501, on an idle machine of 32 cores. The drain began at 5 s, a controller was paused at 10, the store's leader was killed at 40, a controller crashed at 70 for 15 s, and all of them at 105.
The steady migrations lasted 135 s. The cores waited 9 s for the machine's host. This is **one run**, of d6c496aa. The same run of 909dfce7, which lacks this page's changes, was stopped after 375 s and left no figures; this one took 294.

| | | Target |
| --- | --- | --- |
| Drain over floor | 1.024 | 1.02 |
| Attempts lost | 11 | |
| API before the restart, ms: median, p90, p95, p99 | 22, 55, 82, **278** | p99 50 |
| A paused controller's last host, s | 3.0 to 3.5 | 4 |
| A crashed one's | **2.0 to 2.5**; 95% within 2 | 2 |
| The API is back for the last of 50 clients, s | **14.7** | 5 |
| The last host after that restart, s | 34.8 | |
| Sound hosts called unreachable | 0 | 0 |
| A controller's memory, MiB | 2,534 | 3,072 |

The p99 is of the busiest 104 s, so it cannot be compared with the 121 and 162 ms of whole runs.

**The API.** The election made about 500 calls slow, which is 1% by itself. Each takeover made 600 to 800 slow. But most slow calls met no fault: in most seconds of the drain, dozens took 50 to 150 ms.
The run kept 23 cores busy on average, and hollow hosts share those with the controllers, the store and the clients. A read waits up to 10 ms for the next batch, then for Raft, and then for the watch.
With a median of 22 ms, nearly half of all reads are hedged. Try these next, in this order:

1. Give the control plane cores of its own beside hollow hosts too (`machine/cores.py`), to learn what is the product's.
2. Reads that may be a few seconds old, for callers that ask. Nothing else hides an election.
3. A read index, in place of a transaction that queues with the writes.

**The restart.** Fewer than 500 hosts were served in the first 12 s, so nearly all of the 14.7 s is the reading of the store. Every client was then in within about 3 s, while the hosts took 20 s more.
Six controllers each list 480,000 keys, while the hollow hosts keep dialling on the same cores. Applying the keys takes a thread over 3 s. So 5 s needs a snapshot on the controller's disk,
or a listing that is parsed on several threads and leaves the receipts until last.

**A crash.** Hardly a host arrives in the first half second. We suspect that the kernel frees the dead process's memory before it closes its sockets.

**A thousand drains** were not measured again: two runs at a load of 300 to 500 did not end in 130 s. The last figure is 33.8 s, against 36.4 for one drain.

## Against the code before the regression

`fleet.toml` as it is, seeds 5601 to 5603, in turn. Every run kept every promise. The later commit has all of two rounds, so no figure belongs to one change.

| | e7eb21a3 | a8cb5824 |
| --- | --- | --- |
| Drain over floor | 1.152, 1.069, 1.034 | 1.009, 1.011, 1.084 |
| Attempts lost | 5, 0, 2 | 4, 10, 6 |
| Of those, needless redirections | None | 4, 7, 2 |
| API median, ms | 84, 11, 11 | 14, 14, 34 |
| API p99, ms | 114,358, 264, 219 | 189, 142, 493 |
| Last host served again, s | 81.8, 21.0, 20.9 | 3.2, 3.0, 5.6 |
| Sound hosts called unreachable | 2,030, 1, 0 | 0, 0, 0 |
| A controller's memory, MiB | 1,959, 1,777, 1,814 | 2,617, 2,614, 2,629 |
| The cores waited for the machine's host, s | **297**, 10, 47 | 3, 6, **241** |

Each commit had one run whose cores were taken away. The old code collapsed in its one, and the new code only slowed. Redirections, the API's median and memory are still worse than before.

## The zone

| `zone.toml`, scaled to | Load | Result |
| --- | --- | --- |
| 2,000 hosts, 20,000 VMs and 100 at once, on links four times as fast; an operator fences | About 100 | Every promise held. 1.007 times the floor, API p99 133 ms, takeovers within 1.5 s, 370 MiB |
| 600 hosts, 6,000 smaller VMs and 30 at once; Baton fences after 15 s | About 270 | Every promise held. 1.107 times the floor, API p99 466 ms. The dead hosts' VMs ran after 15.7 s |
| 50,000 hosts and 475,000 VMs | About 200 | **It had not finished starting after 540 s** |

[A later run](a-whole-zone.md) had the whole zone. Before it, this is what we expected to break, by arithmetic and by reading:

1. **The machine.** 40,000 hosts take 23 cores. The zone needs about 60, and over 50 GiB for its 14 controllers alone.
2. **A controller's start** grows with the store: about a minute for a million VMs, against a target of 20 s.
3. **The planner's thread** hears every report, and takes in up to 1,024 starts or a whole cordon in one turn.
4. **The store** sends every write to 14 watchers.
5. **Walks that remain**, each rare: a dry run, the start of a rollout, a choice of voters and a change of the fastest declared link visit every host. A new planner visits every finished migration.
   The first page of a strict list by label visits every host that matches.
