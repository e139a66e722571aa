# A dark connection stalled later migrations too

**How it showed.** A transfer to a legacy host stood still on a dark connection, and a later migration was put on the
same link.

**Cause.** That of [one-connection-goes-dark](one-connection-goes-dark.md).

**Fix.** The same. The link goes down, so the attempt is retried, and later ones dial anew.

**Tests.** `dark-connection-outlives-its-attempt.py`.
