# A checksum on every value

**The problem.** Checksums came after the first stores were written, so a value without one had to be accepted. Three mechanisms guessed whether
such a value was old or damaged: its form, a note of the last check, and a question to the other members. A store of one has no others, and
`well-formed-garbage-passes-for-an-old-value` and `store-of-one-backs-up-a-value-of-zeros` each put damage into a backup that exited with 0.

**The rule.** A member rewrites each old value once, by compare-and-swap, and then puts the key `checksums`. In a database with that key, a value
may lack a checksum only if it was replaced or erased before the key was put. Both scripts pass, and the note and the question are gone.

| Choice | Why |
| --- | --- |
| The members rewrite, not an operator's command | Nobody can forget the step. Any number may do it at once, and it keeps no state |
| No compaction between the rewrite and the key | We had planned one. But a check reads the writes in order, so it can see that an old value has been replaced |
| Each batch is conditional on the key | Conditions compare values with their checksums. On a store that is half rewritten, a true condition on a VM's epoch would fail, and its host would be told that it had lost the VM |
| The test of a value's form stays, for stores without the key | Without it the rewrite would give a checksum to a wiped sector, which 0.1.0 took for damage. It no longer accepts zeros |
| Keys that are not Baton's need none | Such a value is on every disk, so to call it damage stops the store (`foreign-value-stops-the-store`) |

**A wrong guess: that putting the same bytes again changes nothing.** Three records say something by their revision. The cluster's record is where the
newest timeline began, so a plain rewrite lengthens the timeline before it, and a host's proof of a rollback is no longer one. A drain or a migration with no
generation counts as restored if its revision is before the restore's. So the store asks the control plane how to rewrite each record
(`control/state/rewrite.cc`): the first begins a timeline, and the others store their generation.

**A bug of ours.** A watch delivers an erasure with an empty value, which the strict rule took for damage. The client then listed the store again, so answers stayed
right and 78 scripts on the store passed. It showed only where a test's host did not repeat a write. The client's own tests had used keys that need no checksum.

**Not built: the key alone, as a boundary, with no rewrite.** It needs none of that, but leaves every old value unprotected for good.

**Tests.** `OldValuesTest` rewrites 40,000 values beside a writer and through a power cut. `test_old_stores.py` opens disks and backups that 0e7fac4 and
dec5fe2 wrote. By hand, a running cluster of dec5fe2 was upgraded one member and then one controller at a time, with a power cut of the half-upgraded
store, under six guests that wrote without a break. Each guest ended with the last of its 2,300 confirmed writes, and no VM restarted. The longest write took
0.05 to 0.92 s in each step, and 1.3 s in the power cut, on a busy machine.

**Left.** Well-formed damage from before the key is put gets a checksum. Nothing can tell it from an old value.
