# Garbage at the end of every log stopped the store

**How it showed.** The power failed while three members wrote an entry, and each disk left garbage in those sectors. All three called
themselves damaged. A review of [the fix that caused it](store-of-one-cuts-its-log.md) found it.

**Cause.** Any bad record that was all there counted as damage.

**Fix.** A bad record that only garbage follows, and that the database is not ahead of, leaves a log *garbled*. Its member may found the
store. It vouches for others only if every member has its disk and no log is cut: whatever one disk has lost is then on another.

**What is left.** A store of one has no other disk to tell from, and waits for `--accept-data-loss`. So does a store with a lost disk and too
few clean logs. If a majority of the disks garble a sector that held a confirmed write, in the 0.1 s before their databases have it, nothing shows that.

**Test.** The script of this name, `MemberRules.GarbledLogsVouchOnlyIfNoDiskIsLost` and `ReplayTest.ABadBitInTheLog…`.

**Cost.** Reports have a new field.
