# One long pause stopped other migrations

**How it showed.** While a device took 10 s to stop, within a budget of 18 s, two small VMs missed their deadlines on idle
links. A tester of the fixes to pauses and revocations found it.

**Cause.** Any pause of over half its budget [asked for quiet](grant-waits-behind-other-migrations.md), however much time it had
to spare.

**Fix.** It must also have less than 500 ms to spare. A fifth of every budget is spare, so no quiet for this reason lasts over
2.5 s.

**Test.** The script of this name.

**Cost.** A pause with more to spare can wait behind other bytes, as before. Shorter pauses still idle both links: a drain of 40
VMs whose devices take 160 ms to stop and resume took 2.5 s, against 0.5 s with no quiet.
