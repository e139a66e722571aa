# A host that crashes and boots slowly is cut, and left off (open)

**How it shows.** A host with a VM is reset, and its firmware takes longer than fencing's wait. Baton cuts its power. Noted in [what cuts power](../what-cuts-power.md).

**Why no rule avoids it.** Until its agent starts, such a host is silent, has no beat, answers no peer and reads "on". So does one that hangs, and that must be cut for its VMs to run again.
No guest is lost, since the crash has ended them. Turning the host on again after its fence would bring back faulty hosts too, which would then take VMs.

**Test.** `test_a_host_that_crashed_is_left_on_while_it_boots`, in `tests/fencing/test_wrong_cuts.py`, is expected to fail.
