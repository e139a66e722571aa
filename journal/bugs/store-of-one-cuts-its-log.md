# A store of one cut its log off at a bad bit

**How it showed.** Two confirmed writes were in the log and not yet in the database when the power failed, and a bit of the first went
bad. The member served without both, and gave no warning. A tester of the store found it.

**Cause.** Any bad record was taken for a write that the power cut had torn, and the founder cut it off before etcd could object.

**Fix.** A torn write leaves a sector unwritten. A bad record that is all there, or that a whole one follows with no such sector between,
is damage. etcd draws nearly the same line.

A sector of zeros still looked torn, whatever followed it. Now anything beyond such a gap leaves the log garbled, so a store of one waits for an operator
(`ReplayTest.SectorsOfZerosThatRecordsFollow…`).

Zeros that reach to the log's very end needed [another fix](zeros-end-a-lone-members-log.md).

**Test.** The script of this name, and `ReplayTest.ABadBitInTheLogIsDamageAndAWriteThatWasTornIsNot`.

**Cost.** A store of one whose disk [leaves garbage](garbled-ends-of-all-logs-end-the-store.md) in a sector at a power cut can wait for `--accept-data-loss`.
