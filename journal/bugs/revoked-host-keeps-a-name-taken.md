# The documents were wrong about what frees a falsely listed name

**How it showed.** docs/security.md said that revoking a host's certificate does. Revoking it by its serial number did not. A
tester of the operator's tools found it.

**Cause.** Only a revocation of the whole name counts, since an honest host's old certificate may be revoked too.

**Fix.** The document names that command, as the refusal already did.

**Test.** None: the behaviour is unchanged.
