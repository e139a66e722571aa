# The members of a large, busy store called their sound files damaged

**How it showed.** In a run of 100,000 hollow hosts, a follower stopped itself 95 s in: "damaged at page 37529: its parent names another key". It then failed twice to rejoin.
Later the leader was killed, as planned, and its successor stopped itself in the same words. That left no quorum. The member that founded the store again did the same 12 s after it began to serve.
Each of those files passed the same check once its etcd had stopped.

**Cause.** A serving member reads its own database file, and keeps an etcd snapshot open meanwhile so that no page is reused. That protects only the pages of that snapshot. bbolt at once reuses a page that was both
taken and freed after the snapshot began. The check started from the file's newest header, which is a later one whenever etcd has committed in between. It reads four times before it believes in damage,
which hid this in small stores. We infer that all four failed here because a long compaction commits many times a second.

**Fix.** The check starts from the header in the snapshot's first bytes.

**Test.** `LiveDatabase.IsReadAsOfAnOpenSnapshotWhileEtcdReusesLaterPages`, which fails in the same words when it reads from the newest header. Its first form did not: bbolt does this only with pages
that came from its free list, so the store must have been compacted.

**A second fault made it worse.** A member had 20 s to join, doubled after each failure. Copying 1.6 GB took 29 s, and a founder took 35 s to load as much. So it needs two or three tries.

**Not fixed.** A joiner that was stopped just after its copy had arrived called that copy damaged once ("claims its log up to entry 337025, but contradicts entry 337210"). We believe that its newest write was a controller's beat,
which a later entry repeats. Such a member is passed over as a founder and copies the store again, so this errs on the safe side.
