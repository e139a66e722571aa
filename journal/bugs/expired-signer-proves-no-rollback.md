# A host that was away through a renewal cannot prove a rollback (open)

One host alone had seen the store's latest writes, and stayed away until the certificate that signed them had expired.
The store came back on an older disk. The host was logged as `unproven_rollback`, and outvoted.

An expired signer proves nothing, since [a stolen key can put any date on what it signs](expired-controller-key-invents-a-rollback.md).

No fix was built. The store could list the certificates that controllers have used and that were never revoked, and
believe those after they expire. But old keys are seldom guarded, and each would then forge a rollback for ever.

`tests/reproductions/security/expired-signer-proves-no-rollback.py` shows it, and is expected to fail.
