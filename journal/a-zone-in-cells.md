# A zone in cells

## The questions that one machine left

[Cells](cells.md) had run with 40,000 hosts at most, which fill 32 cores. `zone.toml` had run only [as one control plane](a-whole-zone.md). Only more machines can answer these:

1. As ten cells of three controllers, does it drain within 1.03 times its floor, with 5,000 places that one command deals among the cells?
2. In the cell that the faults strike, is the p99 of recent reads under 100 ms, and is the API back 5 s after all its controllers restart?
3. With one cell's store and controllers dead, are the others' drains and reads within 5% of what they were?

The smallest set that gives each controller and store member a machine, as a real zone does, is 41: 30 of 4 cores for those, ten of 8 for 10,000 hosts each, and the driver.

A fourth needs 32 cores that nothing else uses, which the shared machine cannot give: why did one plane of 40,000 hosts take [62 s to answer again](cells.md#one-plane-against-four-cells), and does one with a million VMs start at all?

## The answers

[final-figures.md](final-figures.md#a-zone-of-100000-hosts) has the table. The second question's answer is yes, in both runs. The first's is no, and the third's is not known. No program was changed for any of this.

The fleet started in about five minutes, and 5,000 places were dealt in proportion to the cells' work. The machines' clocks were kept together by chrony, so the checker allowed them 10 ms, not 50.
Only the struck cell's controllers restarted, not all thirty. The reads that wait for that restart are 0.6% of its reads, so the p99 leaves them out; the slowest took 3.8 s.

## Where the drain loses time

The floor is the heaviest host's bytes, 475 s. A large VM needs up to a minute of its link, so one lost attempt on a heavy host costs up to 12%, and the target allows 3.

**Undone pauses** ended 257 of the first run's 311 lost attempts. A light pause is undone well before its budget is spent, to keep the promise against a second stall, and after stop-copy that throws the whole copy away.
They were very uneven over the ten machines of hosts: from 2 to 68 in about 5,000. **We guessed that those machines were too full**, and gave the second run 28 machines of 4 cores for the hosts. It was far worse, since two of those had 45% of their time stolen.

| Second run: stolen from the worse of an attempt's two machines | Attempts that paused | Lost |
| --- | --- | --- |
| Under 10% | 14,610 | 0.06% |
| 10 to 20% | 26,616 | 0.5% |
| More | 10,006 | 10.8% |

A hollow host's chunk is 20 ms of its link, so its pauses also grow with each migration that shares the link. Neither says much of real hosts. The three worst machines were replaced before the third run.

**A dead destination** ended the other 54. Its source [waits for as long as starting again would cost](resuming.md): 18 s here, with its link idle, although the controllers had called the host unreachable after 6.
Two of the first run's last three hosts had lost 37 s in this way. So even on quiet machines the target would probably be missed.

**Places pile up on the last hosts.** `at_once` keeps 5,000 migrations going whatever the links can carry, so a host that is behind ends with many at once: seven, in one that we traced. Each then takes several times as long, and a second attempt has only what is left of the deadline.
That turned the second run's lost attempts into 30 failures for `deadline`, whose VMs the drain moved later. Two more VMs had used up the time that a guest may lose, and stayed. The run was not repeated, and no fix was tried.

## A dead cell

Six of the nine others drained in 1.01 times their floors. The other three took 1.09 to 1.19. They had lost 24 to 61 attempts each, some well before the cell died, but we did not trace each of them.

The others' recent reads had a p99 of 31 ms in the minute before, and 279 in the minute of the outage. But the clients' machine had 60% of its time stolen from 240 to 300 s, and the cell was dead from 200 to 260.
None of those reads took 100 ms in the outage's first 35 s, and many did after 440 s, when as much was stolen and no cell was dead. That points to the machine, and proves nothing.

The dead cell lost about 70 s for an outage of 60. Its store answered 10 s after it was started, its controllers after 15, and the last client had an answer after 21.

## The 62 s

`fleet-as-one` on seed 70301 and 62567c3c, one run each, on 32 cores. The first shared them with one other busy process for a part of its time.

| After all controllers restart, s | As the runner was | At most ten calls of a client in flight |
| --- | --- | --- |
| The first hosts are served | 12 | 13 |
| The first client has an answer | 14.3 | 13.7 |
| The last | **97.7** | **14.7** |
| A process of clients meanwhile, cores | 0.4 to 1.2, and over 1 for the last 40 s | 0.2 to 0.6 |

Each process had about 1,600 calls to repeat when the controllers returned. Every answer woke all of its client's waiting calls, and the process had no time to read their answers before they ran out of time. Calls still count from when they were due.
The load just after an outage is now lighter than that of clients with no such limit. The first two runs of the zone differ in this too, but a struck cell gets only a tenth of the calls.

A first try, with 200 hosts on a machine at a load of 140, seemed to show the same. It showed only that the clients were starved with no fault at all. One process there also never ended after its last record, so they now exit without shutting gRPC down.

**A million VMs in one cluster** of 10,000 hosts: a controller that crashed during a drain served again, and when all three restarted the API was back in 19 s. None listed the store twice. We ended that run before its checker had finished.
With [the earlier zone's 45 s](a-whole-zone.md), that is why "may never finish reading the store" is no longer a known issue. A listing that takes longer than the store keeps its history would still begin again.

## A cell on one core

It has no figures because it never starts. With nothing to do, each of three controllers uses 0.25 to 0.38 cores for its 3,300 hosts and as many standby streams, so one core is full. Hosts attached at about 70 a second, and after the first 2,500 VMs
creation slowed to almost nothing. Most of the profile was gRPC, TLS and the kernel. The case should slow the controllers only once the fleet runs, and it would probably fail then too.

## A cell that loses 1,000 hosts

Of 176 lost attempts, 146 went to a dead host. Many were opened in the 5 s after it died, before it was called unreachable, and cost 2 s each. One that was under way cost about 6. The floor is 39 s, so 3% is 1.2 s: **no rule that waits to be sure of a death can meet 1.03**.
The other 30 had pauses undone, as above. And the last reports came 3 s late, since the file pauses a controller at 52 s.

## What breaks next

1. **An attempt that is lost in its pause loses its whole copy.** It is the largest cost wherever hosts stall. The destination could keep the memory, and only the devices' state be sent again.
2. **A source idles while it waits for a dead destination.** It could lend its place to the next VM, or give up once the controllers also miss that host.
3. **`at_once` should give a host no more migrations than can finish by their deadline.**
4. **An idle host costs 0.1 ms of a processor each second**, over its two streams. That sets a controller's least size.
5. **A store that restarts whole** adds about 12 s to a cell's return.
6. **The shared storage has still not been tried at this size.** Hollow hosts only count their requests.
