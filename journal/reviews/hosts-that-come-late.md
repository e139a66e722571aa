# A review of the last fixes outside the store

It is of 9a8e6e6, on real processes, by a reader who did not write them. "The old programs" are those of 14ffe45.

## What was found

| Script | What happens | Showed | Without the trigger |
| --- | --- | --- | --- |
| `name-outruns-a-host-that-is-up` | Just after a restore, `vm create` gives out the name of a VM on a host that joined after the backup, though that host never went away. Only the backup's hosts are waited for. The old programs do the same | 3 of 3 | 0 of 6 |
| `recovery-outruns-a-host-that-is-up` | In the same second `vm recover` runs a VM twice, also if the backup has its host as removed. The runbook does say to check the list of hosts first. The old programs do the same | 4 of 4 | 0 of 6 |
| `restarted-controller-forgets-a-refused-agent` | A controller that has just started accepts a recovery before a removed host's refused agent has called again, and the VM runs twice | 3 of 3, within six restarts | 0 of 1 |
| `late-drain-undoes-the-undrain-of-a-finished-drain` | A drain that was held up empties a host that was given back, by name, after a second drain had finished | 3 of 3 | 0 of 1 |
| `slow-answers-refuse-a-scripts-next-command` | On a link that is slow on the way back, a command is refused because of the script's own previous one. The fix for slow deletions caused this: the old programs accept it | 3 of 3 | 0 of 1 |

## What else was tried

| Tried | Result |
| --- | --- |
| Lists that shrink and grow as VMs freeze and thaw, across restarts of the agent and the controller, with 6 and with 100 large VMs (over 4 MiB) | All 44 recoveries and creations of a hidden name were refused. The hidden VM kept its write. Adoption made room for the rest; with 100, the try ended with 76 VMs recorded |
| Removing a removed host again while its agent is refused | Recovery is still refused. `--name-is-new` still works |
| The late deletion, with 150 ms and 800 ms each way | The adopted copy survived. At 800 ms the command exits with 5 |
| 210 commands in a row over slow links | None of 54 was refused at a steady 200 ms. With jitter, 4 of 156 were, wrongly |
| A copied or hard-linked directory of a running cluster: delete, write, restore, up, down. A moved one, a symbolic link, and moving it back | Only `down` is accepted in a copy, and the original is unharmed. The link and the move back work |
| Each of the 16 bits of the position's new tag, and one of its checksum, gone bad | Both VMs of a pair came back each time |
| A long pause with the source's agent restarted twice, or down until after the refusal, with a fenced destination, or cancelled | The whole pause was reported and counted in all four |
| An undrain during a handover, with the controller restarted or the source frozen | The drain finished, with 2 of 2 moved |
| A data disk that hangs as a rebooted host attaches | Writes were confirmed, and the host was drained |
| Deleting a VM whose noted pid is another user's process | The VM ended, and the other process did not |
| Checkpoint reads of 50, 110 and 300 ms, for 48 MiB | Back after 10, 22 and 4 s. With 192 MiB at 110 ms, 15 s. A disk just within the allowance is still waited for |

The downgrade was tried only with its own script, which passes. The repeated deletion was only read.

## The changed tests and documents

| Change | Verdict |
| --- | --- |
| `tests/simulator/trial.cc` | Stricter, by reading. The long wait is now allowed in fewer cases, and the demands after it are unchanged |
| `tests/simulator/actors/runbook.cc` | As strict, by reading. The operator no longer takes a dead agent's start for a running VM, and so recovers in more cases. No checker or limit changed |
| `bad-position-keeps-a-pair-down` | As strict. Byte 13 is what byte 3 was, behind the checksum. It fails on the old programs, and passes on the new |
| The two `hung-member` scripts | Sound for their bug. Only the wait differs from the originals, 90 s for 30. On the old programs both still fail, with neither member joined, and both pass on the new. They would not notice a join that took between 30 and 90 s, though the journal says "up to 30 s" |
| `docs/cli.md`, exit status 1 and copied directories | As strict. The second was seen to be true |
| `docs/cli.md`, late tries | **Weaker.** It adds an exception to "undoes nothing that was done after the command was given". `docs/api.md` had it already, but the fourth script above shows the earlier sentence broken in an ordinary order of work. It is also too wide: an undrain that names no drain does refuse the late start, even if the drain is over |

The record of `large-list-of-copies-is-never-taken` says that nothing is called missing beside a copy that is listed by name alone. A VM whose
record names another host was shown as missing, though its recovery was refused.
