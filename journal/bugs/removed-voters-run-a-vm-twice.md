# Voters that were removed without a fence let a VM run twice

**How it showed.** Four paused, empty hosts of five were removed. One came back, and a VM migrated to it. After a rollback the
other three were a majority, and the VM also started on its source. A tester of the fixes to the voters found it.

**Cause.** [The last voter could take over alone](retired-hosts-are-awaited.md), on the argument that it could give VMs only to
hosts that joined later. A removed host can come back.

**Fix.** Of three or more voters, one is removed without a fence only while a majority are up.

**Test.** The script of this name, and `RetirementTest.MostVotersThatAreOffTogetherAreRemovedOnlyWithAFence`.
`TheLastHostTakesOver…` now retires its two hosts in turn, and `retired-hosts-are-awaited` gives the fence that it is asked for.
Both had demanded the unsafe removal.

Two `RestoreTest`s and `test_only_an_empty_host_…` removed a voter while a majority were off, on the way to other things. They now do so while a majority are up.

**Cost.** To retire two hosts of three together takes a fence for each. In turn, it takes none.
