# A guest arrived on a copy of the storage

**How it showed.** The storage was copied while a guest ran, and every agent was restarted on the copy. The guest went on writing in the old
folder, and its next migration put it on the stale disk. Found by an independent test of the operator's tools.

**Cause.** As in [guest-arrives-on-another-disk](guest-arrives-on-another-disk.md), but every name still led where it always had, so no host
could have noticed by itself.

**Fix.** The same: the destination compares its files with the source's, and refuses. A guest that is stopped and started still boots from
the copy, which is what its name now means.

**Test.** The script of this name.
