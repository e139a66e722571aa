# An independent review of the store, and of how controllers trust it

The reviewer wrote none of these fixes. "Read" means that the attack was followed through the code, and not run.

| Fix | What was tried | Result |
| --- | --- | --- |
| One damaged disk | A bit in the record of an erasure, and in etcd's index of what it has applied | [Broken, and fixed](../bugs/damage-outside-the-values-spoils-all-three.md). [So are the lowest bits](../bugs/slightly-wrong-index-skips-a-write.md) |
| | A busy leader goes bad while another member has no copy | Held three times of three. Read: if the third lags too, an operator is needed |
| | The runbook, with two damaged disks and a third that lags | [Broken, and fixed](../bugs/loss-of-damaged-disks-cannot-be-accepted.md) |
| | Checksums in a shared etcd, which has none | [A new bug, fixed](../bugs/value-passes-for-damaged-in-a-shared-etcd.md) |
| | Read: the bounds that a value is compared with; false alarms of the database's reader | No other text lies between the bounds. A false alarm takes four races in a row, and costs a rebuild |
| An old disk; the last disk of three | A loss accepted twice | [Broken, and fixed](../bugs/abandoned-store-outranks-its-successor.md) |
| | Read: a damaged log, a corrupt term, a permission left behind, a join that fails after its member is added | Held |
| Five members | Read: two remove themselves at once | As its journal says. Not run |
| The late write of a restore | Read: the write of a restore that gave up arrives after a creation, another restore, or a VM that came and went | Held |
| A large backup | Read: a snapshot during a compaction, or from a member that restarts | Held |
| The right disk | Hundreds of breaks while the hosts are away | [Broken, and fixed](../bugs/many-breaks-hide-a-rollback.md) |
| | Read: a reconnection between two checks of the connection | Held, unless a proxy keeps the connection and the watch open and the term is the same. Not run |
| A shared etcd | A write that fails before the first timeline | [Broken, and fixed](../bugs/failed-write-hides-a-rollback.md) |
| A full store | An election, a restart of a controller, and then the runbook | [Reads stopped, which is fixed](../bugs/full-store-stops-a-restarted-controller.md). The runbook works |
| Cut-off controllers, watches, compaction | Read: what makes a mirror fresh, and what ends a watch | Held |

The four outages of members were only read, and nothing was found.

## Tests that were changed

None is weaker than it was.

- The project's scripts for these bugs do what the originals do. That of the drain between two controllers is stricter: the drain must end.
- `AnOutageOfTheStoreIsOnlyADelay` now requires a refusal during the outage, and checks the migration's state after it.
- `DoesNotWaitForEver…` still loses the answer to the fence's write, and asserts that the write was made.
- The simulator's store drops a request that was sent to the disk before a swap, as a broken connection does. Swaps are quicker.
- `Joiner.StartsOverIfItsEtcdHangs` always freezes the joiner, where it could skip itself. `Cluster::leads` only keeps a slow connection.

With their fixes taken out, `LateRestoreTest.*`, `NewsFromADiskThatWasGoneBeforeItWasCheckedIsThrownAway` and
`AnotherTenantsRevisionsDoNotHideARollback` fail.

Both `right-disk-…` scripts now give their second member a loopback address of its own. One of them could not tell in one run, since no
write was confirmed on the old disk. The member needs a port that the script had not reserved, and a tenth of such ports were in use.
That is the likely cause; the member's log was not kept. Their triggers, limits and verdicts are unchanged.
