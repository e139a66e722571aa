# A value whose whole checksum was wiped passed for an old one

**How it showed.** One sector of the leader's database turned to zeros. It held the end of a journal's entry. No check noticed, a rolling restart
spread it to all three disks, and the VM could not start again. A backup copied it too. A tester of the store found it.

**Cause.** A value with neither mark nor hash counted as one from before there were checksums. It cannot simply count as damaged: such values
exist, and an older controller or command line may still write one.

**Fix.** Two checks, neither of which can fail for a value that never had a checksum. The file `erasures` notes the newest value that had none, so a later
one that the last check saw must still have its own. And a member that joins or serves, and a backup, ask the other members for the newest 16
values that have none. If one has the same write with a right checksum, this copy is damaged.

**What is left.** Until the member's next check, a controller that reads the value from it takes it for sound. A member that joins in that time, while no
third one serves, keeps the damage. A store of one notices it only while its history still has the write.

**Test.** The script of this name, also with `--backup`; `DamageTest.AValueThatLosesItsWholeChecksum…` and `DamageTest.AValueThatHadAChecksum…`.

**Cost.** The file has a new line, which an older version ignores. While a store has values with no checksum, each check makes up to 16 reads at each other member.
