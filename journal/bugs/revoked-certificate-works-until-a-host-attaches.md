# After a restore, a revoked certificate works until a host attaches (open)

An operator's certificate was revoked after the backup. Between the restore and the first host's Hello, its thief could
change the cluster.

Only hosts keep the revocations that the store has lost. A controller has no disk.

No fix was built. To refuse changes until a host attaches would stop an operator from fencing hosts that are all dead,
and the thief could give any override too. Until then, keep the API's port closed to others, or revoke it again at once.

`tests/reproductions/security/revoked-certificate-works-until-a-host-attaches.py` shows it, and is expected to fail.
