# A revocation from an earlier version could not be lifted

**How it showed.** 0e7fac4 took a serial number with `00` before it, which matches no certificate. After an upgrade, to lift
that revocation was refused as bad input. A tester of the operator's tools found it.

**Cause.** The name was checked as that of a new revocation is.

**Fix.** A revocation that exists can be lifted, whatever its name.

**Test.** `LateRequestTest.SuchARevocationFromAnEarlierVersionCanBeLifted`.
