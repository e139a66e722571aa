# One bad bit hid the end of a journal

**How it showed.** The flag that marks a nested bucket was set on a journal's last entry, in the leader's database. After a
reboot the VM started without that write, and gave the value before it. A tester of the operator's tools found it.

**Cause.** etcd serves such a record as a pair with no key. The check of the file ignored the flag, the client took the pair for
nothing, and nobody compared the journal with its length.

**Fix.** All three now notice. The member counts as damaged, a read with such a pair has no outcome, and no journal is given out
that ends before its recorded length.

**Test.** The script of this name.

**Cost.** One more key is read in each recovery.
