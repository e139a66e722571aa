# Retiring voters hid a rollback

This was found by reading, and shown in the model. A store is rolled back, and the voters that saw the lost writes are
dead. The operator fences and removes them, as the runbook says. The voter that is left was then a majority, and started a
VM that ran on a fourth host, which was in service and only away. That host could also be removed, since it looked empty.

A host that was both fenced and removed was left out of the count at once, even in a timeline that nobody had confirmed.

Such a host now still counts as a voter that has not attached. If that leaves no majority, the new timeline waits until
every host has been heard or fenced. While a majority is awaited, a host that does not vote must be fenced before it is removed.

`VotersThatAreRetiredInANewTimelineAreMadeUpForOnlyByEveryOtherHost` shows it, and so does `RETIRED_NEED_NOT_ATTEND` in
`tests/spin/quorum.pml`.

After voters are retired, VMs may wait for one more host. A fleet of over 30 hosts does not record every host's
attendance. Once most of its voters are retired it waits for all of the rest, and the removal is still an operator's word.
