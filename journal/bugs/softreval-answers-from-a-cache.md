# A mount with `softreval` is accepted

**How it showed.** Found by reading Linux's NFS client, in a review of what Baton assumes. It was not reproduced.

**Cause.** With that option a forced `statx` that times out succeeds from the cache, so a floor or a mark could be out of date.

**Fix.** An agent refuses it, like `soft`.

**Test.** `MountRules.RefuseAnswersFromACacheWhileTheServerIsAway`.
