# A host that was away through a renewal could not prove a rollback

**How it showed.** One host alone had seen the store's latest writes, and stayed away until the certificate that signed them had
expired. The store came back on an older disk. The host was logged as `unproven_rollback`, and outvoted. A tester of the fixes
to security found it.

**Cause.** An expired signer proved nothing, since [a stolen key can put any date on what it
signs](expired-controller-key-invents-a-rollback.md).

**Fix.** The cluster's record holds a secret, which an old disk has too. Each position is sealed with it. An expired signer is
believed if the seal is right and the signer was never revoked, since the thief of a running controller may have read the store.
A disk from before the secret was first written still believes no expired signer.

**Test.** The script of this name. `expired-key-forges-a-seal` tries forgeries, and its control shows that they are well made.

**Cost.** A signature is 32 bytes longer, and a controller of an older version does not believe it. Someone with a backup, an
old key that was never revoked and a host can invent a rollback.
