# A second revocation stopped the store

**How it showed.** One member of three was down, and two serial numbers were revoked a second apart. The sound members never
served again. A tester of the fixes to the store's members found it.

**Cause.** A member that could not restart its etcd with its identity at that very moment, or could not remove every revoked
member first, gave up an identity that the quorum needed.

**Fix.** The restart waits until a majority serves, and keeps the identity whether or not the removal has worked.

**Test.** The script of this name.

**Cost.** A member with no quorum applies a revocation up to 20 s late.
