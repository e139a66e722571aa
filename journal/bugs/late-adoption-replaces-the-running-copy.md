# A late adoption replaced the copy that the operator had kept

**How it showed.** `vm adopt` was held up on a link. The recorded copy's host came back, its guest confirmed a write, and the VM
moved. The command then arrived while that host was away, and the guest read the older value. A tester of the clients found it.

**Cause.** A copy's etag had nothing of the VM's record.

**Fix.** See [late-end-ends-the-adopted-copy](late-end-ends-the-adopted-copy.md).

**Test.** The script of this name.
