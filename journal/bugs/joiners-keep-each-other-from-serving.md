# Two joiners waited for a third member that had died

**How it showed.** Two members of three restarted one after the other, and the third died before either had compared its copy. The two had
a leader and every write, but served nobody until the third answered, and [not always then](three-joiners-keep-the-store-down.md). No data was lost.
A review foresaw it, and a tester of the store showed it by pausing the third's supervisor.

**Cause.** A copy was compared only with a member that serves.

**Fix.** If none serves, a joiner compares its copy with the old ones that members keep while they wait or join. Its own must agree with it, since any
other may be the sender's, and cannot check an erasure that it has compacted away. No sound one may differ. And one of them must be
[recent enough](later-erasure-hides-a-bad-copy.md) to have every erasure that the joiner was sent. New copies are not compared with each other: both could have
[the same bad erasure](lone-joiner-vouches-for-a-bad-copy.md).

**What is left.** They still wait for the third if neither has a sound old copy from the last 30 s, or if the snapshots have an erasure that no old
copy has. Only the dead member's disk can then show that no key is wrong.

**Test.** The script of this name, `joiners-with-an-erasure-keep-each-other-from-serving` and `MemberRules.AJoinersOldCopy…`.

**Cost.** A member keeps the hashes of its old copy in memory until it serves.
