# A host that crashes and boots slowly is cut, and left off (open)

**How it shows.** A host with a VM is reset, and its firmware takes longer than fencing's wait. Baton cuts its power. Noted in [what cuts power](../what-cuts-power.md).

**Why no rule avoids it.** Until its agent starts, such a host is silent, has no beat, answers no peer and reads "on". So does one that hangs, and that must be cut for its VMs to run again.
No guest is lost, since the crash has ended them. Turning the host on again after its fence would bring back faulty hosts too, which would then take VMs.

**A second look.** The cut stands. An outlet says one bit, and it is "on" in both runs until the boot ends, so a rule that spares this host leaves a hung host's VMs down for as long as the slowest boot.
That is what `--wait` chooses. The cut also starts the crashed host's VMs sooner than its boot would. But "left off" is a choice, and not forced: Baton could send `on` after its own fence.
That was not built. It would power a machine that nobody has looked at, perhaps with somebody's hands in it, to regain only capacity.

**Test.** `test_a_host_that_crashed_is_left_on_while_it_boots`, in `tests/fencing/test_wrong_cuts.py`, is expected to fail.
