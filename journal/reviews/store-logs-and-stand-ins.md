# An independent review of the fixes for bad logs, stand-ins and adopted revocations

The reviewer wrote none of these fixes. "Read" means that the attack was followed through the code, and not run. A name with hyphens
is a script that shows the bug. No attack lost a confirmed write or got a wrong answer. Five stopped the store.

| Fix | What was tried | Result |
| --- | --- | --- |
| Revocations that are adopted | A member has a new certificate, its old one is being revoked, and another's etcd dies | A new bug: the joiner removes the sound member, and with one of five down the store stays down. `joiner-removes-a-member-with-a-new-certificate` |
| | The store restarts while one file has a wrong line, which is then taken out | A new bug: the others go on refusing. `lifted-revocation-lives-on-in-a-joiner` |
| A log that has gone bad | 203 torn ends that the script appended, with sectors unwritten in any order, after kills of one member or all | None passed for damage |
| | Garbage at the end of all three logs | A new bug: not even `--accept-data-loss` starts the store. `garbled-ends-of-all-logs-end-the-store` |
| | Read: a power cut while the founder cuts the log; a snapshot ahead of the log; a guest's write that looks like a record | Held |
| An accepted loss of a log's end | An ordinary restart afterwards | Broken, if a plain put precedes the cut. `accepted-loss-of-a-log-lasts-one-start` |
| | The database file is gone, and the log is whole | A new bug: it never starts. `accepted-loss-of-a-database-never-starts` |
| Copies that are compared | 115 rounds of kills, pauses, defragmentation and changed lists, in stores of three and five, under load. In half of the runs each restart drew the older or the newer program | No false alarm, and every member had every confirmed write and erasure. Only one kill caught a copy uncompared |
| | Read: a compaction that is half done; a full store; disks of different foundings | Held |
| Stand-ins | Stores of two to five: revoke, lift, restart each member, lose a minority, cut the power, issue new certificates | Held. A store of four keeps its stand-in until it is next founded, which costs it nothing |
| Members that were taken out | Read: one that waits with its old list while the others found the store | Held |

## Tests that were changed

`rig/bad_erasure.py` was split into steps. It now erases through `store-0`, and stops the joiner a moment earlier. Its five earlier scripts
all show their bug on a `baton-store` from before copies were compared, and its two new ones on the programs from before these fixes. All seven pass now.

The rest was read. In `replay_test.cc` two helpers only follow a changed result type, and `NoDatabaseContradictsItsLogWheneverItsMemberIsKilled`
keeps its rounds and checks, and adds two. The other tests are new. `open.txt` loses two bugs that were fixed, and gains one that was found. Nothing is less strict.

## Leads

- A new machine with no file `revoked` adopts the list of any member that answers, a stolen one too. It could be made to remove sound members. Read only.
- Members that defragment together are all uncompared for a moment. A power cut then, with one damaged disk, makes all count as damaged. Read only.
- After an accepted loss of a log's end, a joiner that replays the whole log would lack keys that the founder has, and stay out. Read only.
- A store of two once took 93 s to answer the script after new certificates. Its logs were not kept, and a second run took 2 s. The script's client may have hung.
- The load script's Python client crashed in seven runs, among them all four on a store of one. Their logs showed no damage, but their writes were not checked.
