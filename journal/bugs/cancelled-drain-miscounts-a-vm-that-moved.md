# A cancelled drain did not count a VM that moved

**How it showed.** It was cancelled during a handover, which completed. It said for good that 0 of 1 VMs had moved. A tester of
the clients found it.

**Cause.** Its counts were frozen at the cancel.

**Fix.** Its last record names the migrations that were still running. Each counts as moving until it has finished, and is then
counted in the record.

**Test.** The script of this name.

**Cost.** `vms_moved` of a cancelled drain can still rise while its `vms_moving` is not 0.
