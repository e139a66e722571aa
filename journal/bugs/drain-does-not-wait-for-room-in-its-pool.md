# A drain did not wait for room in its pool

**How it showed.** With `--wait-for-room`, a drain ended at once while the pool's other host was fenced for repair. Found by an independent test of rollouts.

**Cause.** It waited only after `no_capacity`, and with no host of the right kind the reason is `incompatible`.

**Fix.** It waits whenever the VM would be tried again once a host could take it.

**Test.** The script of this name, and `PromisedRoomTest.ADrainWaitsForAHostOfTheKindThatItsVmNeeds`.
