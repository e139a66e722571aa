# A revoked member of the store was believed by those who dial it

It was left over when [the store's certificates could first be revoked](store-certificates-cannot-be-revoked.md). Only a member's
listeners, and its survey, consulted the file `revoked`. A thief with a member's key and its address could answer controllers, give
`baton cluster backup` a false database, or have a member join it.

**Fixed for all that Baton dials.** Controllers, the command line and members now check each certificate of the chain against the file
`revoked` in their own directory, in the handshake. A controller drops its connections to the store when that file changes.
`tests/security/test_every_connection.py` shows it for each, and so does
`MemberSecurityTest.AClientLeavesAMemberOnceItIsRevokedAndComesBackToItsSuccessor`.

Cost: the serial number must be added on the clients' machines too. A client does not start if its file cannot be parsed.

**Fixed between the etcds.** etcd 3.4 applies its list only to callers, and reads Raft's messages from streams that it has dialled
itself. So the revoked member kept its vote.

A member now removes from Raft any other at whose address it has last seen a revoked certificate. That tells it from one that is only cut off,
and falling silent does not help it. This happens before the member restarts its etcd for the revocation, when it joins, and every 5 s
while it serves. A member that is refused stays out, and logs why.

Two members of three then have no quorum while one rejoins, so revoking on the second would have stopped the store. That restart now
keeps etcd's identity and log ([why that is safe](../../src/store/member/README.md#revoking-a-members-certificate)).

The script of this name shows it, and so does `RevokedMemberTest.TheOthersServeWithoutItUntilItHasANewCertificate`.

Cost: the store has one member less until the revoked one has a new certificate.

[A second revoked member of five](second-revoked-of-five-still-votes.md) was fixed later. What is left: the removal goes through Raft, which trusts its members. A thief who runs a hostile etcd as the leader can refuse it, and could
have done any harm before. For that the runbook replaces the authority.
