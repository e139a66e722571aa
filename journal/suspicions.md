# What became of the bugs that were only suspected

The round's first list of bugs ended with suspicions that nobody had reproduced.

| Suspicion | Result |
| --- | --- |
| An armed source switches over long after a cancel | [Fixed](bugs/destination-ignores-a-cancel.md) |
| Five members shrink to a quorum of two | [Fixed](bugs/five-store-members-shrink-to-a-quorum-of-two.md) |
| A disk from before an accepted loss outranks the new store | [Fixed](bugs/abandoned-store-outranks-its-successor.md) |
| A corrupt small file on one disk keeps the store down | [Fixed](bugs/corrupt-file-on-one-disk-keeps-the-store-down.md) |
| At the quota, a restarted controller answers no reads | [Fixed](bugs/full-store-stops-a-restarted-controller.md) |
| A torn position makes a host forget its proof; a power cut loses 30 s of it | [Fixed](bugs/torn-store-position.md) |
| `vm recover --all` is refused when it is repeated with its key | Fixed: each call's key comes from its VMs' names. `test_store_restored_from_backup.py` repeats it |
| Placement follows a null host | Not reproduced. A deleted VM with no owner, beside a drain and a change of bandwidth, did not lead there, and no host's record is ever erased. The lookup can no longer give null |
| A process that ends in setup is called `no_capacity` | [Fixed](bugs/killed-process-is-called-no-capacity.md) |
| After a restore, a queued migration of a missing VM never ends | Fixed with [the outcomes that a restore loses](bugs/restore-reverses-reported-outcomes.md). `RestoreTest.AVmThatIsNotFoundCanBeDeletedAndItsMigrationEnds` |
| 256 devices overrun a budget of 5 ms | [Fixed](bugs/many-devices-overrun-a-tiny-budget.md) |
| A VM that is given to a host just as that lists a copy of it stays down | True, and left. The copy may be running, or newer than the journal, so to start the VM elsewhere could run it twice or lose writes. An alert asks for an operator's word |
| A thawed destination keeps real-time priority | [Fixed](bugs/thawed-destination-keeps-real-time-priority.md) |
| An agent of an older version overruns a deadline | That version cannot be changed. Its destination now gives no turn to pause after the deadline |
| Listing the pages of a 2 TiB VM holds other pauses for 90 ms | Not tried. It is within the usual budget, and [the limits](../docs/limits.md) say so |
| A pause that cannot fit a contested link runs to its deadline | Not tried by itself; see [easy VMs beside a long queue](bugs/easy-vms-starve-beside-a-long-queue.md) |
| A source pauses a VM though the pause cannot end before the deadline | [Fixed](bugs/vm-is-paused-with-no-time-to-stop.md) |
| A legacy source's VM regrows while its turn is held | [Fixed](bugs/frozen-source-fails-a-legacy-migration.md) |
| A waiting pause that may not pass a long one holds back all behind it | True, by reading, and left: if light pauses could pass it, it might never have its turn. It [now waits](bugs/long-pause-with-more-state-keeps-the-turn.md) only if the long one's devices stop within a second and its own budget, and after the first second only if that one's bytes need over an eighth of that budget. So the wait is about a second and nine times what those bytes need |
| Audit seed 73313 left two given-up copies and no record | Not traced, since its record is gone. [Such copies no longer block each other](bugs/two-paused-copies-block-each-other.md) |
| A list of copies is too large for a controller | [Fixed](bugs/large-list-of-copies-is-never-taken.md) |
| A waiting command exits with "not found" after a restore | [Fixed](bugs/waiting-command-says-not-found-after-a-restore.md) |
| The web page's failed migrations hide behind newer ones | [Fixed](bugs/web-page-hides-old-failures.md) |
| Under a cap, the advice for `stalled` is to use a faster link | Not reproduced: under a host's cap it said to raise the cap. By reading, it names the link only if the cap was hardly waited for in the last 200 ms. `pause_budget` does name the link, rightly, since a paused VM does not wait for a cap |
| No alert covers a fenced host's VM that stays down for lack of room | True by reading, and left. No document promises one: such a VM resumes only "once there is room" |
| A controller that starts again after a rollback, just while its key is empty, exits with 1 | Left, and not run again. It cannot serve without a key, as at any start. The packaged unit starts it again a second later, so it costs only time. It then lacks the revocations that it would have handed itself, as [after any stop](bugs/revoked-certificate-works-until-a-host-attaches.md) |

The reviews of the store left leads too.

| Lead | Result |
| --- | --- |
| An accepted loss starts from a disk's older copy | [Fixed](bugs/accepted-loss-starts-from-the-older-copy.md) |
| A garbled disk vouches before it has caught up | [Fixed](bugs/garbled-disk-vouches-before-it-has-caught-up.md) |
| A power cut leaves a log half padded | [Fixed](bugs/half-padded-log-keeps-joiners-out.md) |
| The only member that lists a revocation is replaced without its file, and the others take that for a lifting | True by reading, and left. The line is then in no file, which is what a lifting is. To hold on to it would keep nobody out, since the new member would let that certificate in; to pass it on would make it [one that cannot be lifted](bugs/lifted-revocation-lives-on-in-a-joiner.md). The runbook has every member list it |
| A new machine without the file takes over a stolen member's list, and removes sound members | Not so, by reading: [a member removes others by its own file alone](bugs/joiner-removes-a-member-with-a-new-certificate.md). A thief who still answers at a member's address can have that machine's etcd refuse sound ones, until the file is copied there as the runbook says. That was not run, and is left |
