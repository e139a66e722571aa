# An independent review of the fixes for the store's members

The reviewer wrote none of these fixes. Seven bugs were found on real processes. Each showed in every one of at least two runs, and not without
its trigger. By reading, all are gaps that the fixes left, and the earlier programs would do no better.

| Fix | What was tried | Result |
| --- | --- | --- |
| A joiner compares its keys | The two others lose power before the comparison | **A confirmed key is lost**: `lone-joiner-vouches-for-a-bad-copy` |
| The same | A compaction, and then a power cut, before the comparison | **A confirmed key is lost**: `compaction-hides-a-bad-copy` |
| The same | Reading from the joiner as soon as it answers | **It says that a confirmed key is absent**: `joiner-answers-before-it-has-compared` |
| A revoked member is removed | Two running members of five are revoked | **One keeps its vote**: `second-revoked-of-five-still-votes` |
| etcd keeps its identity | Two dead members of five are revoked | **The store stays down**: `two-revoked-of-five-stop-the-store` |
| The same | One of three is down, and a list changes twice in a second | **The store stays down**: `second-revocation-stops-the-store` |
| The same | One of three is down, and is revoked while another is paused for 4 s | **The store stays down**: `revocation-beside-a-pause-stops-the-store` |
| All three, and the renewal | 69 random steps on three and five members, under load | Held |
| A half-upgraded store starts | 55 random restarts and power cuts on three and five members, under load, while they were upgraded from 0e7fac4 one at a time | Held |

The first three need a bad bit in the leader's record of an erasure. The first two also pause the joiner's supervisor, to hit a short window.

The load was six writers that put and erased keys at every member, beside 25,000 other keys, with a compaction every 0.7 s. The steps were
revocations of a member or a stranger, on one member at a time or on all at once, with a member down, or on the revoked member first; renewals;
kills during etcd's restart; and power cuts. At the end each member was asked for every key. Of 228,787 confirmed puts none was lost or had another
revision, no erased key came back, and no sound copy was called damaged. Writes stopped for at most 2.5 s, or 5.3 s in the upgrades.

These were read, look doubtful, and were not run:

- An etcd that is restarted for a revocation and finds no quorum for 20 s gives up its identity. With a member down, the store then stays down.
- So does one whose removal of a revoked member is lost in an election.
- A store of two or four never removes a revoked member, since that would make its quorum smaller.
- A member that has not seen the revoked certificate since it started does not remove its holder, who can close its port for reports.
- In a store of five, a removal can overlap another member's joining, and leave three listed for a moment.
- Members of a version that stores terms but does not yet say so are not waited for.

## Tests that were changed

None has become weaker. The C++ ones pass.

- `founding_model_test.cc`. Every report now says that it stores terms, which is what the model assumed before. As strict. It has no history of a half-upgraded store.
- `member_rules_test.cc`. Its function sets the same field, so the earlier cases take the same path, with the same assertions. Two cases are new. As strict.
- `member_security_test.cc`. Only additions.
- `stuck_joiner_test.cc`. It waits for a dead member's port before it listens there. No limit or assertion changed. The directory that it then waits for is
  now made just before etcd starts, so its 3 s begin a moment earlier. As strict.
- `open.txt`. `revoked-member-still-votes` must now pass, and the script is unchanged. Stricter.
- `joiner-copies-a-bad-erasure.py`, which is new with these fixes and was then changed. It waits for the joiner's verdict, where any failure used to do, so the
  bad record cannot be compacted away too early. That wait grew from 60 to 90 s, but only sets the scene. The verdict is the same. Stricter.

Debian's `python3-grpcio` died of an illegal instruction in six runs of six when several threads were calling an etcd that stopped. A script that does so can fail for that reason alone.
