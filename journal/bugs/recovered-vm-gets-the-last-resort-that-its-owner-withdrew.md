# A recovered VM got a last resort that its owner had withdrawn

**How it showed.** The backup allowed a restart, the owner withdrew that, and the VM died while the store was lost. After `vm recover`, a drain shut it down. Found by an independent record of clients' requests.

**Cause.** Only an adoption compared the backup with the host's last view. It too kept the backup's policy if the host had no view. And a policy with nothing in it left an empty note beside the process, which read as no view.

**Fix.** One rule for both: a last resort stands only if a host confirms it. An agent that hears of a restore lists the last resorts of the VMs that it owned, and the record of a missing VM keeps that until the recovery.

**Test.** The script of this name, `OldWishesTest` and `Generations.ARestoreDoesNotBringBack…`.

**Cost.** A VM that died with its host, or whose agent has restarted since it died, loses a last resort that may still have been wanted. `vm show` says so before the recovery, and a drain then leaves the VM blocked.
