# Open: the second revoked member of five keeps its vote

**How it showed.** Two running members of five were revoked. One stayed in Raft, and its vote confirmed a write. A tester of the
fixes to the store's members found it.

**Cause.** No removal may leave fewer than four listed, since the quorum would be two. By reading, a store of two or four
removes none.

**Fix.** None yet. An absent identity could be listed in its place, but a thief with its address could take that up too. The
runbook replaces the authority for that.

**Test.** The script of this name, which is expected to fail.
