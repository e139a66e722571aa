# The second revoked member of five kept its vote

**How it showed.** Two running members of five were revoked. One stayed in Raft, and its vote confirmed a write. A tester of the
fixes to the store's members found it.

**Cause.** No removal may leave fewer than four listed, since the quorum would be two. A store of two or four removed none.

**Fix.** A stand-in is listed first, at port 0 of a loopback address, so no thief can take its place. A member that joins removes
those that the quorum's size no longer needs. If half of the members are revoked, the others cannot remove any, so they stop.

**Test.** The script of this name, and `RevokedMembersTest` for stores of two, four and five.

**Cost.** Such a store has no member to spare until the revoked ones have new certificates, and a store of two is down until then.
The stop takes up to 10 s. A member of an earlier version does not remove a stand-in, which then counts as one more that is down.
