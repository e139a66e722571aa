# Refused calls left no trace

**How it showed.** A viewer could try to make changes, and a revoked certificate could keep calling, with no record anywhere. 0.2.0 listed this as a limit.

**Cause.** The audit trail is made of the receipts of accepted changes, and the check of certificates logged nothing.

**Fix.** The controller logs `call refused` for a certificate that has the wrong role or is no longer good. Each caller gets at most one line in 10 s, with its count so far.

**What is left.** `baton audit` still lists only accepted changes. The API defines it so, and a program that reads it would take a refused call for a change. A write for each
refusal would also let a viewer fill the store. An operator's call that is refused for what it asks is not logged.

**Test.** `tests/security/test_refused_calls.py`.
