# A revoked member of the store was believed by those who dial it

It was left over when [the store's certificates could first be revoked](store-certificates-cannot-be-revoked.md). Only a member's
listeners, and its survey, consulted the file `revoked`. A thief with a member's key and its address could answer controllers, give
`baton cluster backup` a false database, or have a member join it.

**Fixed for all that Baton dials.** Controllers, the command line and members now check each certificate of the chain against the file
`revoked` in their own directory, in the handshake. A controller drops its connections to the store when that file changes.
`tests/security/test_every_connection.py` shows it for each, and so does
`MemberSecurityTest.AClientLeavesAMemberOnceItIsRevokedAndComesBackToItsSuccessor`.

Cost: the serial number must be added on the clients' machines too. A client does not start if its file cannot be parsed.

**Still open between the etcds.** etcd 3.4 applies its list only to callers, and reads Raft's messages from streams that it has dialled
itself. So the revoked member keeps its vote. The reproduction of this name shows it, and is expected to fail. These were weighed:

- Removing its identity from etcd needs the leader, which it may be. Nor can it be told from a member that is only cut off.
- Trusting only the other members' own certificates would restart every etcd at each renewal, since etcd reads those once.
- Each etcd could trust an authority of its own, which certifies the other members when they ask. That would end it, but is a new
  protocol between members, and has not been built.
