# A store of one cut its log off at a bad bit

**How it showed.** Two confirmed writes were in the log and not yet in the database when the power failed, and a bit of the first went
bad. The member served without both, and gave no warning. A tester of the store found it.

**Cause.** Any bad record was taken for a write that the power cut had torn, and the founder cut it off before etcd could object.

**Fix.** A torn write leaves a sector unwritten. A bad record that is all there, or that a whole one follows with no such sector between,
is damage. etcd draws nearly the same line.

A sector of zeros still looked torn, whatever followed it. Now anything beyond such a gap leaves the log garbled, so a store of one waits for an operator
(`ReplayTest.SectorsOfZerosThatRecordsFollow…`).

**What is left.** Zeros that reach to the log's very end are the same bytes as a write that never finished. They are noticed if the database is ahead, which it
is after 0.1 s, and a guest's lost write by [its journal's mark](unseen-rollback-starts-an-old-journal.md). etcd's `--backend-batch-limit=1` should close that
window, at two more syncs for each write. It was not tried.

**Test.** The script of this name, and `ReplayTest.ABadBitInTheLogIsDamageAndAWriteThatWasTornIsNot`.

**Cost.** A store of one whose disk [leaves garbage](garbled-ends-of-all-logs-end-the-store.md) in a sector at a power cut can wait for `--accept-data-loss`.
