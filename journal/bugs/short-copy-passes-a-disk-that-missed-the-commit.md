# A short copy founded the store, though another disk's log had the write

**How it showed.** It was a known limit, read from the code, and the script of this name then showed it in 0.2.0's rules. A write was confirmed while a member joined.
The leader's disk lost it, sent the joiner its database, and was lost in a power cut. The copy founded the store without the write, which the third member's log had.

**Cause.** Disks were compared only as far as each knew its log to be committed, and etcd notes that only with its next write.

**Fix.** No copy is borne out while a waiting member's log has writes from before the copy's snapshot that no disk has taken in. Logs that end in one term are all parts of
one leader's, so beside an uncompared copy, members of the latest term take in their whole logs. A sound copy then founds the store, and a short one is contradicted.
A first version also waited for entries that write nothing, and for another joiner's old copy. `joiners-keep-each-other-from-serving` then failed now and then.

**What was left.** The logs of joiners' old copies were not consulted, and nor were disks of an earlier founding. [One rule for every log](../guarding-a-members-database.md#what-a-copy-must-agree-with)
has since taken this one's place. Its scripts are `short-copy-passes-the-joiners-own-old-log` and `short-copy-passes-a-disk-of-the-last-founding`.

**Test.** The script; `MemberRules.ACopyIsNotBorneOutWhile…` and `MemberRules.WholeLogsAreCompared…`.

**Cost.** A field in a report, which a member of 0.2.0 leaves out. Beside an uncompared copy, each waiting member reads its disk twice. If the sender's disk is lost, and the witness cannot take in those entries, the store waits for
`--accept-data-loss`. That is so if its log ends in an earlier term, or if the store was full.
