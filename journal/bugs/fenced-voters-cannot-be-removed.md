# Fenced voters could not be removed

Two hosts of three died and were fenced, and the third had room for only some of their VMs. Those waited for the voters, and said to remove
the ones that were gone. That was refused, since the VMs without room were still recorded on them. So none resumed. A tester of the
runbook found it.

A fenced voter may now be removed with its VMs. It loses its vote at once, and is listed as `fenced` until they have found room. `tests/spin/quorum.pml`
now removes owners too. A drain of such a host said that it waited for a fence; it now says what its VM waits for.

The reproduction `fenced-voters-cannot-be-removed` shows it, and so does `FencedVotersAreRemovedWithTheVmsThatHaveNoRoomAndThoseLeaveLater`. It costs nothing.
