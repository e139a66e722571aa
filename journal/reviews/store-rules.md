# An attempt to break the store's rules

The rules: [every value has a checksum](../a-checksum-on-every-value.md), [the supervisor does all upkeep](../the-supervisor-does-all-upkeep.md), and
[a controller keeps its revocations](../revocations-on-the-controllers-disk.md). The reviewer wrote none of them, and looked for lost confirmed writes, wrong
answers and a store that never serves again, in plain use and under ordinary faults.

## Found

| Fault | Fix |
| --- | --- |
| The search for old values reads 1,000 keys at a time, over a channel that took 64 MiB. With 1,000 values of 70 KiB in a row it failed every second for good, and no new controller could use the store. That holds for a store of 0.1.0 too, which needs no rewrite. It takes a large fleet's records, and was shown with made-up ones | The channel to etcd takes a page of any size, as a controller's does. `ManyLargeValuesDoNotKeepTheStoreFromOpening` failed before |
| `paused-controller-lets-a-revoked-certificate-in` and `old-list-revokes-the-last-controller` passed through the controller's new file. With their bugs put back, both said "no bug" | They lose the controller's disk, and both show those bugs again |
| Scripts that pause a supervisor once it has started etcd could take its new child, `etcd --version`, for that. The member then never joined | The rig looks at the child's command line |

## Tried on real processes, with nothing found

In the first four, four guests wrote without a break, and two clients raced to create numbered keys. At random a member or a controller was killed, a
member or only its supervisor was paused, or every member was killed at once. In the end each member had every confirmed key, no key was confirmed twice,
and each guest, rebuilt from its journal, had its last confirmed write. No member logged damage. Each ran once, on a very busy machine.

| Run | Faults | Quota alarms | Confirmed keys, and guests' writes |
| --- | --- | --- | --- |
| Three members, with a quota of 2 MiB that a third client kept filling | 10 | 21 | 1,473 and 5,900 |
| The same with one member | 10 | 9 | 1,560 and 4,970 |
| 0.1.0's three members and two controllers, upgraded one at a time | 11 | 0 | 754 and 11,934 |
| That upgrade with the small quota, against the changelog's advice | 21 | 14 | 2,741 and 1,400 |

- **The rewrite, cut short.** Six times the disks of 0e7fac4 were opened, and one member or all were killed as the search began and again after a pass. Each backup had the old one's records.
- **A store of one whose disk fills.** Writes stop at once, as in 0.1.0. With room they go on, and the last confirmed one is there.
- **Revocations with three controllers.** Six random revocations and lifts, some with a controller down. Then every program was killed, an older backup restored, and the controllers
  started in random order with no host. The list was right in four rounds of four. The trial ended in the fifth, when a `revoke` just after the host's return was refused with "look again".
- **A full `--state-dir`.** `revoke` and `lift` take effect, exit with 5 and name the cause. The old file stays whole, the controller restarts on it, and it saves the list once there is room.

A killed process loses nothing that it had written, so none of this shows that the syncs are in the right places. Those were only read.

## The tests that were removed or changed

| Test | Verdict |
| --- | --- |
| Five `ForgottenAlarmTest`s, now one | They called `end_of_forgotten_alarm`, which is gone. The new one has the case that was expected to fail. With the dummy put back in each batch, it failed three times of three |
| Both `refused-put-displaces-…` scripts | Their mechanism is gone. They build nested puts by hand, so they test only what Baton assumes of etcd. The test above is what guards Baton's own batches. The other two scripts on refused puts are unchanged |
| `paused-store-of-one-misses-a-lost-write` | As strict: it still shows the bug in 0.1.0 |
| `AValueThatHadAChecksumAtTheLastCheck…`, `AValueWithNoneIsSoundOnlyIf…` | Their successors are stricter: no earlier check is needed, and zeros are damage |
| `AValueThatAnEarlierVersionWroteCanBeReadAndCompared` | Half went with the comparison by two bounds. The other half is back, as `AConditionOnAValueHoldsForThatValueAlone` |
| Nine scripts on revocations | As strict. Two more needed the same change, as above |
| `NoDatabaseContradictsItsLogWheneverItsMemberIsKilled` | As strict: the supervisors compacted each round's own writes before the kill, in four rounds of four |
| `OtherTenantsHistoryIsNotCompacted` | It lost its short history with the clients' compaction, so it would now catch only a client that compacts within 2.5 s |
| `AFounderWaitsForNoMemberThatIsTooOld…`, and a line on members that list nobody | They went with the rules for programs from before 0.1.0 |
| Raw puts with checksums, `--history` in place of a client's option, stand-ins that tell a version | Setup only |

## Left

- A controller whose `--state-dir` cannot be written forgets the revocations that it could not save, if a restore makes it start again. 0.1.0 handed them on in its environment. Hosts and other controllers have them too.
- A value with no checksum that somebody puts by hand under one of Baton's keys is damage on every disk at once. That is the rule's price.
- Scripts that stop the controller no longer stop compaction by that. One that ran slowly enough could have the record that it damaged compacted away.
