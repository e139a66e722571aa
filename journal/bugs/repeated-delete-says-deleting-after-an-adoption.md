# A repeated deletion said "Deleting" after an adoption had undone it

**How it showed.** `baton vm delete --no-wait` was repeated with its key, and exited with 0, though nothing was being deleted. A
review of [the earlier fix](delete-succeeds-though-an-adoption-undid-it.md) found it.

**Cause.** The answer's state was checked only while waiting.

**Fix.** The first answer's is checked too.

**Test.** The script of this name.

**What is left.** If the deletion had finished before the adoption, a repeat also says that it was undone. The recorded copy was
ended, but the VM does exist.
