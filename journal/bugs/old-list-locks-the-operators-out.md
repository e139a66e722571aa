# After a restore, a host can bring back a lifted revocation (open)

An operator's revocation was made and lifted after a backup. Once that was restored, a host that had been away brought
the revocation back. A host that was taken over can keep such a list until its signer expires, and choose its moment.

The mark that a lift leaves is lost with the rest, and lists are merged in no order. A controller does not know which
operators exist, so it cannot spare the last.

No fix was built. The latest list should win, but the old one may come first, and then a host's list would have to lift
revocations. A mistake in that would let a thief back in. Each can come back only once for each restore. If no
operator is left to lift it, issue a certificate with a new name.

`tests/reproductions/security/old-list-locks-the-operators-out.py` shows it, and is expected to fail.
