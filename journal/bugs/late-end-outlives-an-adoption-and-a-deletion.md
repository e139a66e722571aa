# A late `vm end` outlived an adoption and a deletion

**How it showed.** Two unrecorded VMs had one name. `vm end` of one was held up, while the operator adopted the other and
deleted it in favour of the first. The command then ended the only copy. A review of [the
fix](late-end-ends-the-adopted-copy.md) found it.

**Cause.** With no record of that name, the copy's etag was again what it had been.

**Fix.** The etag also has the store's revision, and both calls yield to a later deletion of that name.

**Test.** The script of this name.
