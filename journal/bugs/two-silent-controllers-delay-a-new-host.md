# Two silent controllers made a sound host too late

**How it showed.** A host that the backup lacked took over 7 s to register, and its VM had by then been recovered elsewhere. A
review of [the fix](paused-controller-delays-a-new-host.md) found it.

**Cause.** An agent whose run the store does not know starts again. It then chose a controller at random, and waited longer for
each silent one.

**Fix.** It first calls the controller that sent it back. So each silent controller costs it 2 s once. With more than three of
them it can still be too late, and counts as a host that stays away.

**Test.** The script of this name.
