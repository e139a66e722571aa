# An expired controller's key could invent a rollback

A stolen certificate expired, and its revocation was lifted. A host then signed a false position of the store with that
key. The cluster took its store for rolled back, and the liar claimed another host's VM.

A signature was believed whatever the age of its certificate.

An expired signer now proves nothing. So that a real rollback is still noticed, a controller whose certificate is
renewed signs again, and sends that with its next heartbeat even if the store has not moved.

`tests/reproductions/security/expired-controller-key-invents-a-rollback.py` shows it, and
`tests/incidents/test_certificates_that_end.py` rolls a store back across a renewal.

A host that stayed away until the old certificate had expired could then prove no rollback. [A seal](expired-signer-proves-no-rollback.md)
has since mended that.
