# A value whose whole checksum was wiped passed for an old one

**How it showed.** One sector of the leader's database turned to zeros. It held the end of a journal's entry. No check noticed, a rolling restart
spread it to all three disks, and the VM could not start again. A backup copied it too. A tester of the store found it.

**Cause.** A value with neither mark nor hash counted as one from before there were checksums. It cannot simply count as damaged: such values
exist, and an older controller or command line may still write one.

**Fix.** Two checks, neither of which can fail for a value that never had a checksum. The file `erasures` notes the newest value that had none, so a later
one that the last check saw must still have its own. And a member that joins or serves, and a backup, ask the other members for the newest 16
values that have none. If one has the same write with a right checksum, this copy is damaged.

**What it left.** The damage went unseen until the member's next check, and in a store of one for good: see [a later fix](joiner-copies-a-wiped-checksum.md).

**Test.** The script of this name, also with `--backup`; `DamageTest.AValueThatLosesItsWholeChecksum…` and `DamageTest.AValueThatHadAChecksum…`.

**Cost.** The file has a new line, which an older version ignores. While a store has values with no checksum, each check makes up to 16 reads at each other member.
