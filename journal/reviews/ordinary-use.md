# An attempt to break ordinary use

Selections, reports, settings, late commands and placement by resources were tried on clusters from `baton up`, by somebody who wrote none of them.
Only plain use and single faults were tried. Each fix below has a test that failed without it.

## Found and fixed

| What was done | What happened | Now |
| --- | --- | --- |
| A drain that was making room was cancelled or paused | The cleared host stayed reserved for twice the deadline. It showed `a1:0/4`, and refused a VM for lack of devices | Room is kept only while something would move the VM |
| The same, cancelled | The other VMs moved on | They are cancelled, and may be moved aside again by the next drain |
| `drain show` while room was being made | "waiting for a destination with room" | It names the VM that is leaving |
| `host label` put a migration's destination in another pool | The VM changed pool | It is turned back |
| `host label` made every host match a cordon | The whole fleet was cordoned, with no `--force` | Refused |
| `host label` brought a host with a VM under a finished drain | "finished, 3 hosts, 100%". `drain watch` did exit with 1 | `drain show` names the host |
| A late `uncordon` after a label that brought a cordon, and the reverse | Each undid the other | Each is refused |
| `--models "a1 b2"`; labels as `a=1 b=2`, on lines, or with spaces at the `=`; the agent's `a=1,b=2` | Misread in silence, differently by each of three parsers. `--label ,` swallowed the next flag | One parser |
| `--cap 100mb/s` | Bits, though `100mb` is bytes | Refused |
| A dry run for a VM with a hung device, one waiting for its claim, or one in doubt | "would move" | Blocked, with the cause |
| A dry run when the only room was cordoned | "no host has a free slot" | It names the host, as a drain does |
| A second attempt | 65% done, with 62 of 64 MiB left | The note gives the attempt's own figure. The percentage is promised never to fall, so it stays |
| `vm delete` during a drain | "an operator cancelled it" | "an operator deleted its VM" |
| An agent restarted without its mount of the storage | Its guests hung at their next write, and were not counted as down. Nor would one be that waits to resume after a failed handover | A VM counts as `unclaimed` once its owner has been unable to claim it for 10 s. One that runs while its migration waits for the storage counts too |
| The same, on a host that was being cleared | Its move could not clean up, and its room was expected for ever. An unrelated drain hung beside five hosts that could be cleared | Once that move has failed, another host is cleared |

A wrong guess: the first fix for pools withdrew only unarmed attempts. Its test passed, and a real VM still crossed, since real sources arm early.

## Held

- 80 drains on 20 drawn fleets of six hosts, with 73 to 83% of their devices in use, and limits on memory and slots. Each dry run agreed with its drain. No host
  was seen over a limit, or safe to reboot with a VM's process on it.
- While room was being made and guests wrote: the loss of the drained host, of the cleared host, or of a destination; a killed controller; a restarted agent.
  Each drain finished, and each guest's last confirmed write was read back. The load was light: under 50 writes a run.
- With the storage unmounted, a new VM, a crashed one and a fenced host's all showed as down in the list, the metric and `cluster show`.
- A device that died on a cordoned host, a hung device and five crashes; room only in another pool; lists of what does not exist; bad `--advertise`; SIGHUP.
- 24 variants of a TOML file and 11 of a list of hosts: each was read rightly, or refused with the cause.
- Eleven other pairs of a late command and a later change.

Not tried, beyond their scripts: eight racks, IPv6, the web page, a refused claim, systemd, a stock etcd and OpenSSL 3.6.

## Left

- Moves that make room are not under the drain's cap. That is divided among the drain's own hosts.
- A dry run says no while a drain is making room for the same VM.
- A drain blocks a VM after 20 migrations that lose their peer, even if an untried host has room. Without a bound, a source that is cut off would try the whole fleet.
- The 33rd *unfinished* drain of a host by one owner is refused, until one ends. The refusal used to advise lifting all of that owner's cordons.

## Changed tests

| Test | Verdict |
| --- | --- |
| `slow-answers-refuse-a-command-for-good` | Weaker by rule 4's stated price, and no more: one refusal, which changes nothing, and then the repeat must work |
| `dry-run-trusts-a-cordon-to-turn-a-vm-back` | The price too. But its control had stopped running the real drain, which it now does again |
| `force: true` in the tests of cordons, drains and late requests | Setup only |
| Two tests of `restore_test.cc` and two of `session_test.cc` | Went with the 8 s wait. The new test of patience is exact |
| `unclaim` in two scripts on deletion | Setup only; the verdicts are the same |
| The layout's tests | Stricter, but for two named includes in `main.cc` files |
| Quantities and the agent's flags | Follow the new spellings, and refuse more |
| The simulator's excuses for a full host | Count memory and devices with code of their own, and the same code now reports any excess |
| The simulator's "took effect twice" | Exempts moves that make room, which no call can ask for |

This review changed one check itself: the workloads' checker lets a move that makes room be cancelled with no call, as it does a drain's.

`scripts/test` selects every Python test that it did in 0.1.0: of 1,958, only the 422 untimed controls are left out, as before. With a stand-in for each tool, it passed, and failed
when any one of 18 steps did. But on fewer than four cores, CI had lost the timed tests when they left the `system` stage. They are back.
