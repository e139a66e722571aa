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
- **That a restored cell always finds its lost gifts.** It does not while their receiver is silent, and it then used or gave those places a second time. Giving nothing while any cell is silent would have let one
  dead cell stop the dealing for all. So the cell marks its own share after a restore, and refuses to resume; a command clears the mark once it has read every other cell since.
- **That a cell which left places idle could be passed over for two minutes.** With nobody else wanting them, a drain ran out of time beside an unused place.
- **That "over in every cell" was final.** A retry of a failed host undoes it.
- **One loop over all cells.** A dead cell's calls take seconds, which would cost the other cells' workers their leases. Each cell has a thread.

## Names

There is no directory of names; every cell is asked. So a bare name is refused while a cell is silent, since that cell may have it too. The study had proposed `CELL/NAME`. `--cell` does the same
with no change to any command or check of names, and can also say "all but the dead one".

## One plane against four cells

[final-figures.md](final-figures.md#as-four-cells) has the table, of one run of each case. It took two tries.

**The first try**, on seed 7101 and ae4c5c94, measured mostly the machine. It lost 2,838 s of processor time to its host during the run of one plane, which was stopped at 380 s, and 1,025 s during that of four cells.
There the struck cell took 1.31 times its floor, and 208 attempts were lost. Only the run with a dead cell was quiet: the other three cells drained in 1.01 times their floors. There is no run without faults to hold
their reads against, so the target of 5% is shown only for the drains.

**The second**, on seed 70301 and 5391a543, touched 112 GiB of the machine's memory first (`journal/x/turns` and `touch.py` in 7c355583).

| | One plane, [d6c496aa](a-fleet-at-its-peak.md#at-full-size) | One plane | Four cells |
| --- | --- | --- | --- |
| Stolen, s | 9 | 265 | 2 |
| The API is back after all of one plane's controllers restart, s | 14.7 | **61.9** | 2.3 |
| The last host is served again, s | 34.8 | 36.6 | 11.2 |
| The share of the fleet that waits meanwhile | All | All | A quarter |
| Drain over floor | 1.024 | 1.030 | 1.007; the struck cell 1.036, the others 1.007 to 1.015 |
| Attempts lost | 11 | 2 | 6 |
| Median of strict reads; of recent ones, ms | 22 | 34; 14 | 9; 4 |
| Sound hosts called unreachable | 0 | 0 | 0 |
| Controllers and store members | 9 | 9 | 24 |
| Hosts that can be lost, by arithmetic | Any 11,400 | Any 11,400 | 2,850 of each cell |

The 1.31 and the 208 attempts did not come back on a quiet machine, so they were probably the stolen time; the seed and the commit differ too. Each attempt that was lost now had pauses undone, because its switchover would not fit the budget.

**What is not explained** is the 62 s. Stolen time is not the cause: `vmstat` showed 3 to 7% for the first 160 s of the 328, about as long as the fleet takes to start, and 0% from then on. The cores were 90 to 95% busy around the restart.
The hosts were back as soon as at d6c496aa, and 25 s before the slowest client, so controllers were serving by then. That points to the API's path, or to the runner's clients, whose retries have changed since (below), more than to the reading of the store.
The logs were not kept. [It was the runner's clients](a-zone-in-cells.md#the-62-s).

The restart and the size of a failure decide for cells, from 10,000 hosts on. Nothing between 10,000 and 40,000 was measured. Cells cost machines and room, and drain about as fast.

**The runner needed two changes.** Cells name migrations by their own stores' revisions, so two can give the same name, and the history now says `CELL:NAME`. And with a cell dead for a minute, each of the
hundreds of calls that waited for it tried again every 50 ms. That left the clients' process no time to finish a handshake once the cell was back, and the run hung. Waiting calls now share one rate of tries, and the first cell's
clients have processes of their own.

`zone.toml` has since [run as ten cells](a-zone-in-cells.md).
