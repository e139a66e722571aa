# A joiner answered from a copy that it had not compared

**How it showed.** With a bad erasure in the leader's snapshot, a read at the joiner said that a confirmed key was absent. A
tester of the fixes to the store's members found it.

**Cause.** Its etcd let clients in as it started.

**Fix.** It does so once the copy has been compared.

**Test.** The script of this name. The scripts that freeze a joiner now ask for its status by the name that the members use.

**Cost.** A joiner lets clients in later, by the time that the comparison takes.
