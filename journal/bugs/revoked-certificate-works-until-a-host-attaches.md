# After a restore, a revoked certificate works while the hosts stay away (open)

An operator's certificate was revoked after the backup. The store was restored while every host that knew of that was away, and the
thief could change the cluster. A tester of the fixes to security found it.

Only hosts keep the revocations that the store has lost. A controller has no disk.

[Changes now wait for the first host](revoked-certificate-gets-in-before-the-hosts.md), which ends the race when hosts are well. That
wait must end, since hosts that are all dead have to be fenced by somebody. Nothing that can then be reached tells the thief from any other
operator, so any call or override that is left to the one is left to the other. No fix is possible for that case: the store and every host
that can be reached have gone back together. Keep the API's port closed to others until you have revoked it again.

`tests/reproductions/security/revoked-certificate-works-until-a-host-attaches.py` shows it, and is expected to fail.
