# A stop that was a day old cut a guest that had been started since

**How it showed.** A forced stop was sent again after 25 hours, with its etag and key, and was carried out. Found by an independent test of the clients.

**Cause.** Later calls are found by their receipts. A VM's etag outlasted those, and so did the cluster's once 400,000 calls had crowded them out.

**Fix.** An etag from before the oldest receipt is refused, unless nothing can have been missed: the VM's record is unchanged, or no receipt has been erased since the cluster's etag was given.

**Test.** The script of this name, `Rig.AVmsEtagOutlastsTheReceiptsOnlyWhileItsRecordStaysTheSame` and `Rig.NorOnceLaterCallsHaveCrowdedItsReceiptOut`.
