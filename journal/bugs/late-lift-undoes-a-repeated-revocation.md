# A late lift undid a revocation that had been repeated

**How it showed.** `revocation lift` waited on a dead link. The operator revoked the certificate again, which was confirmed. The
lift then arrived, and was taken. A tester of the clients found it.

**Cause.** To revoke what was revoked already wrote nothing, so the lift saw nothing newer than its etag.

**Fix.** The record is written again, unchanged.

**Test.** The script of this name.
