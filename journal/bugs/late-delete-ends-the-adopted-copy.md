# A late deletion ended the copy that had been adopted since

**How it showed.** Of two copies, an operator deleted the recorded one and adopted the other, as Baton advises. A first try of
the deletion arrived after that, and ended the only copy with its journal. A tester of the clients found it.

**Cause.** Two copies of a VM have one id, and `DeleteVm` compared nothing else.

**Fix.** Each adoption by an operator puts a random number in the record, which is part of the VM's etags. A read that was held
up across an adoption gives no valid etag either.

**Test.** The script of this name.

**Cost.** A new field in the VM's record.
