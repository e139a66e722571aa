# A lone founder's bookkeeping was taken for confirmed writes

A member founded the store, the power failed before another had joined, and its disk then took no more writes. The two
others had every confirmed write, but refused to found the store.

They will not pass over a log that has committed entries which they lack. A founder commits its own change of members by
itself. It remembered its earlier commit index only in memory.

Before any member starts etcd it now writes its commit index to `settled-commit`, and reports no higher one until it has seen
a majority serve. Only then does it delete the file, and log `serving`.

The script shows it. `tests/store/founding_model_test.cc` checks that two sound members always have a founder.

Cost: two more syncs for each start, and a founder logs `serving` only once another member has caught up.
