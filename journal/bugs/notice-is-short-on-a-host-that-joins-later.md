# Notice was short on a host that joined a drain or rollout later

**How it showed.** A host that was labelled into a running drain or rollout had its VMs moved at once. Found by a review of the known
limits.

**Cause.** Notice counted from the start of the drain or rollout.

**Fix.** A drain records when each host joined it. A host's record says when it joined the fleet, came to its rack and got each label, and a
rollout takes the latest of those that its selector depends on. One time for all labels would let an unrelated label begin the notice again.

**Test.** `NoticeCountsFromWhenAHostJoinsADrainOrARollout` and `NoticeCountsFromWhenAHostComesIntoARolloutsRack`.
