# One limit over control planes that share no store

## The problem

One control plane has the throughput for 100,000 hosts, but it took [45 s to restart](a-whole-zone.md), and one bad store stops everything. Cells that share nothing cure both.
An operator still wants one command with one limit: 400 hosts out in the zone, not 40 in each of ten cells. A cell that finishes early should not leave its 40 idle, and
the limit must hold while cells and commands die. Nothing can keep that count but the cells, since a store above them would be the single failure again.

## Options

None of the losers was built, but for fixed shares, which a prototype had. They were dropped on these arguments.

| Option | Why not |
| --- | --- |
| Fixed shares | Safe. But with one cell of ten frozen, the prototype had 36 of 40 out, and finished cells give nothing back. With the default limit of 1, nine cells get 0 |
| The command reads every limit, lowers some, and then raises others | Safe for one command. Two see the same free places and give them to different cells; each compare-and-swap is on a different cell, so both succeed. A command that dies between the two steps leaves places that nobody can tell from a silent cell's |
| The same, with a lease in one cell to elect a command | That cell's death stops the dealing, and a lease does not stop a late write to another cell |
| Shares as a function of which cells have finished | That set only grows, so it needs no lowering and no record. But a rollout with one blocked host never finishes, and with a limit of 1 would keep the only place for good. Nor could the limit be changed |
| **Each cell counts all that it has ever given to, and received from, each other** | Chosen |

The chosen rule is the escrow of a bounded counter; `src/cli/zone/shares.h` states it. A gift is one write to the giver, and its receipt only copies a number that never falls. So repeating,
delaying or dropping any write is harmless, and a gift that a dead command left half done is finished by the next. It also gave two things that were not designed in:
a restored cell finds its lost gifts in the others' receipts, and a lower limit is just a debt of the first cell, which the others pay.

Safety does not depend on what a cell is thought to want, so that part is a plain guess which each command keeps to itself: a cell whose places were idle for 5 s gets more only if no other wants them, for 5 s times the number of cells.

## Wrong first thoughts

- **That lowering a limit frees a place.** The planner may begin a host between the reading and the write. So a receipt leaves out what the giver still has in use above its limit. Without that term the
  random test in `tests/cli/shares_test.cc` exceeds the limit.
- **That each cell could start with its share.** A finished rollout is forgotten after a day, and a zone's may take a week. A repeat of the command would then start it again there, with a second
  share and with hosts that were done. So every cell starts with none, the places appear only once all have the rollout, and a cell keeps its record until all are over.
- **That a halt could simply be copied.** A resumption reaches the cells one by one, and a worker that still runs would halt the first from the last. So `resume` pauses the halted cells first, and a cell is
  halted only on readings that began after it was seen running.
- **That the accounts were the whole limit.** They bound what cells may begin, not what is out. An independent test lowered the limit, let done hosts die, and restored a cell: each time one cell used more than it held, and the
  others went on filling their own shares, to 4 out of 1. Having them give places to that cell was the first idea, but one gift on its way then covered two cells' excess. So the accounts are left alone, and each cell
  lowers its own limit by what the others overuse. That alone still lost a race of 0.4 s between a death and a report, so a worker has the limits brought up to date before it reports.
- **That what the others overuse can always be worked out again.** A command that started while the overusing cell was silent knew nothing of it, and raised the others' limits. While any cell is unread,
  places that a cell holds and keeps unused now stay so, and are not given away. So they do while a reading of another cell is older than the cell's last write:
  a worker with a reading of 200 ms ago undid a lowered limit in one run of six.
- **That a cell which left places idle could be passed over for two minutes.** With nobody else wanting them, a drain ran out of time beside an unused place.
- **That "over in every cell" was final.** A retry of a failed host undoes it.
- **One loop over all cells.** A dead cell's calls take seconds, which would cost the other cells' workers their leases. Each cell has a thread.

## Names

There is no directory of names; every cell is asked. So a bare name is refused while a cell is silent, since that cell may have it too. The study had proposed `CELL/NAME`. `--cell` does the same
with no change to any command or check of names, and can also say "all but the dead one".

## One plane against four cells

`scripts/bench`'s three cases of `fleet.toml` ran once each, on seed 7101 and ae4c5c94. [The results](../docs/results.md#as-four-cells) have the table. **The comparison is not complete.** The machine lost 2,838 s of processor time to its host
during the run of one plane, which was stopped at 380 s, and 1,025 s during the first run of four cells. So one plane is known only from [d6c496aa](a-fleet-at-its-peak.md#at-full-size), on a quiet machine, with nearly the same faults.

| | One plane, d6c496aa | Four cells |
| --- | --- | --- |
| The API is back after all of one plane's controllers restart, s | 14.7 | 2.6 |
| The share of the fleet that waits meanwhile | All | A quarter |
| Drain over floor | 1.024 | 1.12; the struck cell 1.31, the others 1.02 to 1.05 |
| Attempts lost | 11 | 208 |
| The largest controller, GiB | 2.5 | 1.4; 13 for all twelve |
| Controllers and store members | 9 | 24 |
| Hosts that can be lost, by arithmetic | Any 11,400 | 2,850 of each cell |

The quiet run is the one with a dead cell. The other three drained in 1.01 times their floors, with reads at a p99 of 36 to 39 ms (recent) and 48 to 51 (strict). There is no run without faults to hold
those reads against, so the target of 5% is shown only for the drains.

**What is not explained.** The struck cell took 1.31 times its floor, though its controllers were all away for only 3 s, and 208 attempts were lost. It took 25 s to serve a paused controller's last host. The stolen time
may account for all of that; a quiet run of `fleet-as-four` would tell, and should come first.

The restart and the size of a failure decide for cells beyond 40,000 hosts. Below that they cost machines and room, and drain no faster.

**The runner needed two changes.** Cells name migrations by their own stores' revisions, so two can give the same name, and the history now says `CELL:NAME`. And with a cell dead for a minute, each of the
hundreds of calls that waited for it tried again every 50 ms. That left the clients' process no time to finish a handshake once the cell was back, and the run hung. Waiting calls now share one rate of tries, and the first cell's
clients have processes of their own.

**For `zone.toml`**, give `--set cells=10 controllers=3`. In cells it has run only on one machine, with 8,000 hosts in five.
