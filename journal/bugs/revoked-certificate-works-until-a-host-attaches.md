# After a restore, a revoked certificate works while all who knew stay away (open)

An operator's certificate was revoked after the backup. The store was restored, every controller was stopped, and every host that knew of
the revocation was away. The thief could change the cluster. A tester of the fixes to security found it.

Only hosts, and [controllers that keep running](running-controller-forgets-a-revocation.md), keep the revocations that the store has lost.

[Changes now wait for the hosts](revoked-certificate-gets-in-before-the-hosts.md), which ends the race when those are well. That wait must
end, since hosts that are all dead have to be fenced by somebody. Nothing that can then be reached knows of the revocation: the store and
every node that can be reached have gone back together. Only the operator knows. A second reader pointed out that `cluster restore` could
ask for that knowledge, with a new option that names certificates to revoke. That would be a new feature, and is not built. Keep the API's
port closed to others until you have revoked it again.

`tests/reproductions/security/revoked-certificate-works-until-a-host-attaches.py` shows it, and is expected to fail.

**Later.** What was left open here was ended by [a rule](../revocations-on-the-controllers-disk.md).
