# A late adoption undid a deletion

**How it showed.** `vm adopt` was held up and given again, and the VM was then deleted. The first try withdrew the deletion. A
tester of the clients found it.

**Cause.** A copy's etag had nothing of the VM's record.

**Fix.** See [late-end-ends-the-adopted-copy](late-end-ends-the-adopted-copy.md).

**Test.** The script of this name.
