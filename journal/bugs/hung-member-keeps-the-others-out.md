# A member whose disk had hung kept restarted members out

**How it showed.** One disk of five hung, and the four others served on. A member that restarted never joined, and after a second restart the store was down.
A tester of the store found it, in two forms, with faults on real file systems.

**Cause.** The hung etcd went on answering from memory. It named a leader, so a joiner tried to join through it every time if it was first in `--members`.
And if its address sorted first, the joiner's etcd took an old list of members from it, and exited.

**Fix.** A member joins through the one that has applied the most. A member whose etcd applies nothing for 4 s kills it, if a majority is ahead of it and
another member is failing to join. A joiner has 10 s more if some member does not answer.

**Test.** The script of this name, `hung-member-gives-joiners-an-old-list`, `MemberRules.AMemberJoinsThroughTheOne…` and `MemberRules.AnEtcdThatStandsStill…`.

**Cost.** Reports have a new field. An etcd that cannot die keeps its ports, so each join beside it takes up to 30 s. A member that was only slow, and is
stopped by this rule, copies the database again.
