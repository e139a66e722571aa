# Five members could shrink to a quorum of two

This was suspected from the code. A member that joins removes its old identity, and then adds a new one. If two of five died
between those steps, etcd listed three members, and confirmed writes that only two disks held. Reading the same code showed the
opposite fault: three sound members of five founded the store, but never let clients in.

Both came from leaving the size of the quorum to whoever happened to be listed.

A member whose removal would shrink the quorum now first lists one that is absent, which counts as a member that is down. The
leader does the same whenever it sees too few, or when a majority serves and nobody else will join.

`FiveMembers.*` in `tests/store/member_faults_test.cc` shows both.

Cost: in a store of more than three, the leader lists the members ten times a second. If two remove themselves at the same moment,
although they take turns, the quorum is two until the leader next looks.
