# A history that no pause waits for

**The problem.** Every agent, VM and device of a test appends to one file, also in pauses. The kernel's lock on it passes no priority on. With one starved writer, pauses of 1 ms took up to 854 ms.
The checkers need each event even if its process is killed the next moment, and the runner follows the file to aim its faults.

| Option | Why not |
| --- | --- |
| Keep a pause's events in memory | A kill in the pause loses them, and that is when tests kill |
| A file for each process | The runner would have to follow tens of thousands |
| A helper process | It is frozen and killed with its host |
| Hold a pause's events in a private file until it is over | The runner sees them late and out of order, even when nothing is slow; and a busy agent is always in some pause |

Those were judged on paper. **Chosen:** a thread of each process writes the file, at real-time priority, and the caller waits for it for at most 5 ms. After that the event goes to a private file until it has been written.
So nothing changes unless the shared file stalls. With the starved writer, the longest pause was 7 ms.

A first version left a killed process's private file to the readers. A source is killed as soon as its VM has moved, so 19 of 25 `stop` events never reached the shared file. The next writer now takes them over.

Agents already logged from a thread of their own. `baton-qemu` now does too.

**Cost.** Two wake-ups for each event and a thread for each process, only with `--history`. That was [about 2% of a drain](a-drains-processor-time.md), so the commonest events now avoid the wake-ups.
