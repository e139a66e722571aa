# Agents of an older version kept VMs down

The controllers had been upgraded, and the hosts not yet. A host died and was fenced, and its VM never resumed. Once migrations and new
VMs had come to wait for the voters too, those stopped as well. A tester of upgrades found it.

The voters were asked to sync a position, and an agent from before there were voters ignores that request.

Such an agent does write every position to its disk as it comes, and it answers a new cordon at once with that cordon's name. So an agent
now says in its Hello that it syncs. For one that does not, the controller adds the revision to the cordon's name, and counts the host when that
comes back. A host that was only sent the position is not counted. The `OldAgentsTest` tests show it. The tester's script needs a build of the
older version, so it is not kept here. It passes, and so did a rolling upgrade with creations, migrations, drains and a fence.

**Cost.** The older agent does not sync, so a power cut within about half a minute can take back what it witnessed, as it always could. If the
store is rolled back too, that is `NO_SYNC` in `tests/spin/quorum.pml`, and the rollback can go unnoticed. Nothing that a controller
sends makes that agent sync. The alternative was that no VM starts or moves until most hosts are upgraded, and so that none can be drained for that.
