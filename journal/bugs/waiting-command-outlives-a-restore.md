# A command that waited through a restore undid later ones

**How it showed.** `revocation lift`, `migrate` and `drain` waited on a link that was down. Later commands decided otherwise,
and the store was restored. What those did outlived that, but the waiting commands then undid it. A tester of the clients found
it.

**Cause.** A waiting command is given an etag from before the calls of its wait. Those are known from receipts, which the
restore had lost.

**Fix.** The cluster's record says when its generation began. A command whose wait may reach back before then is given an etag
that never fits. So is one that has waited for over an hour.

**Test.** The script of this name.

**Cost.** A command that is given after a restore, but before any controller runs on that store, is refused, unless the restore
was made on the controller's machine. A repeat works.
