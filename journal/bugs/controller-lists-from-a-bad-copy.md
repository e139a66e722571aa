# A controller listed the store from a lagging member's bad copy

**How it showed.** A member was [sent a database with a bad erasure](lagging-member-answers-from-a-bad-copy.md), and a controller started before that copy had been compared.
It said that a running VM did not exist, and listed one whose key had been erased. Nothing later corrects a listing.
It was found by checking the claim that controllers ask only the leader, and shown once on real processes, with 16,000 keys.

**Cause.** To spare the leader, every page of a listing but the first was asked of the other members. Such a read waits for a lagging member to catch up,
so it is answered just after the switch to the new database.

**Fix.** Every page comes from the member that takes the writes.

**Test.** `EtcdStoreTest.NoPageOfAListingComesFromAFollowersBadCopy`.

**Cost.** The leader applies no write while it walks its index for a page. With 480,000 keys on a busy machine, the longest write during a listing took 150 to 250 ms, where it
had taken 95 to 140. The listing took 2.5 to 5.1 s, against 2.5 to 3.3. A fleet at full size was not measured again.
