# A serial number with zeros in front revoked nothing

**How it showed.** `baton revoke host:NAME:00AB...` succeeded, and matched no certificate. This was read, and then shown by the
test. A tester of the operator's tools found it.

**Cause.** Certificates are named without such zeros.

**Fix.** The call is refused.

**Test.** `LateRequestTest.ARevocationThatCouldMatchNoCertificateIsRefused`.
