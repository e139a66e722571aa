# A confirmed write was lost, with one bad bit beside a full disk

**How it showed.** Two members of three confirmed a write, and the power failed. A bit of that entry went bad in one log. The
other member had too little room to run etcd, or a damaged database. The first founded the store without the write. A review of
the store's fixes found it.

**Cause.** A garbled log counts if no disk is lost, since another disk then has whatever it lacks. A disk that could not found
the store counted as there, although its log was passed over.

**Fix.** Such a disk counts as lost if its log is longer than the founder's.

**Test.** The script of this name, and `MemberRules.AGarbledLogDoesNotVouchWhileALongerOneIsPassedOver`.

**Cost.** The store then waits until that disk is repaired, or for `--accept-data-loss`, even if the entry was never confirmed.
