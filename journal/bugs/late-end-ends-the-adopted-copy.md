# A late `vm end` ended the copy that had just been adopted

**How it showed.** Both commands were accepted, and the only copy was ended with its confirmed writes. No fault was needed: it
was enough that both quoted one listing. A tester of the clients found it.

**Cause.** A copy stays listed until its host has heard of its adoption. Its etag had nothing of the VM's record, and neither
write had a condition on the other's key.

**Fix.** A copy's etag also stands for the recorded VM of that name, and for the record of that VM's host. Each of the two
writes depends on the other's key. A copy that is adopted cannot be ended as unrecorded, whatever the etag.

**Test.** The script of this name.

**Cost.** `vm adopt` and `vm end` are refused if the recorded VM has moved, restarted or been deleted since the listing, or its
host has come or gone.
