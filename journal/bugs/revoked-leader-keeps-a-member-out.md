# A revoked leader kept a member out

A tester of the operator's tools found it. The certificate of the store's leader was revoked on another member. That one joined anew, and never
served: its etcd refused the leader's snapshot, while the streams that it had dialled itself kept the leader in office.

Members now [remove a revoked member from Raft](revoked-member-still-votes.md), and a member that joins does so before it starts its etcd.

The script of this name shows it, and `RevokedMemberTest.AMemberThatJoinsRemovesItThoughItLeads` covers a member that was stopped when its list changed.

Cost: writes stop for an election, and until that member has caught up.
