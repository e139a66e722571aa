# A member that had only begun to join counted as a disk

One member lagged, one had a new disk and lost power as it began to join, and the third's volume was not mounted. The store
started by itself from the lagging disk, without a confirmed write, and later deleted the only copy that had it.

A joiner wrote `cluster-id` before it had copied anything, and the founding rule counted the disks that had the id.

A member that joins with no copy now first writes the file `incomplete`, and then puts in it the store's commit index as of
its joining. It counts only once its log has that entry, which is later than any write that its earlier disk confirmed. A disk
with no log never counts. An operator's permission to found now lasts until a majority serves, so that a new store which
loses power before then still starts.

The script shows it, and so does `tests/store/founding_model_test.cc`, in which any number of disks may be empty or half copied.

Cost: three more syncs when a member joins. Such a store now waits for the missing disk, or for `--accept-data-loss`.
