# Review of the last fixes to the store, revocations and quiet links

A tester who did not write 4ae748b read it, and tried to break it on real processes. "Before" is the code just before it.

## Found

Each lost a confirmed write in three runs of three, and none in one run without its trigger.

- `low-index-undoes-a-conditional-write`: an index that is too low passes for a harmless repeat. A put is applied again, and the
  conditional write after it then fails. Before, this damage was noticed.
- `unreadable-disk-undoes-an-accepted-loss`: a sick disk whose log cannot be read is not taken for one that may lag. With one old
  disk it later outvotes the store in use. Before, the write was kept.
- `store-of-one-forgets-a-renamed-key`: a bad bit in a key is reported as a bad value, so a store of one serves. No client reads
  that key, and a VM starts again without its last write.

## The two changed scripts

- `old-lift-undoes-a-new-revocation` is as strict. Only a wait changed, which cannot end now that the old time is listed as lifted.
  It shows the bug before the fix, and not after.
- `long-pause-spends-anothers-throttle` was not. It passed six times of seven before the fix, though the guest lost nearly its
  whole allowance. A version that also fails above 450 ms of loss showed the bug twice of twice before, and passed twice after.

## Held

- A sound store of one was killed 29 times in 150 s, under 33,000 guest writes and 786 creations, deletions, revocations and lifts. It
  never called itself damaged, and both guests had their last writes.
- A put and an erasure that are repeated just before a power cut did not pass for damage, in four tries.
- A VM that needs a throttle, and a plain one of 128 MiB, both moved beside a series of pauses that ask for quiet. Four patterns
  were run once each. The first VM took 2.6, 7.4, 14 and 8.3 s, against 2.4, 12.8, 14 and 2.2 s before.
- Repeated revocations and the comparison of the newest erasure were read, and no fault was seen. So was the command line's change.

## Leads, not run

- A value that is older than the log, and is erased and put back just before a power cut, should still pass for damage.
- In a store of one, the first bad value ends the check, so it hides any other damage.
- A store of one keeps its damage when the loss is accepted, so it may stay down again at each restart.
- A member that is out of `--members` when a loss is accepted lags just as a sick one does.
- Each quiet of over 250 ms restarts the search for a throttle. Pauses less than 300 ms apart might starve a VM that needs one.
