# A restart was called a completed migration

A VM with no process has no state to send, so its migration gives it to the destination, which starts it. That was reported as `COMPLETED`. It happened to a VM that had failed to start,
even if it was still running when the migration was asked for. A stopped real guest was `COMPLETED` at once, though no host ran it. Two tests expected exactly these answers.

| Option | Why not, or why |
| --- | --- |
| Refuse or fail such a migration | It is the runbook's way to move a VM that cannot start, and a drain must move stopped guests |
| Keep `COMPLETED`, and add a flag | A client that does not know of the flag still gets the wrong answer |
| Require a flag in the request | That breaks the runbook's command, and a drain would set it anyway |
| **A state of its own, `RELOCATED`** | `COMPLETED` then has one meaning. A client of the API must learn the new state, but the command line exits as before |

The simulator's checker used to excuse a completed migration whose VM had been down. It now accepts that only as `RELOCATED`.
The metrics count a relocation as neither completed nor failed.
