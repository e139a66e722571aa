# The store's certificates could not be revoked

Whoever had stolen a controller's `store-client` certificate, or a member's, could use the store until its authority was replaced.

Revocations are records in the store, which its members cannot depend on, and etcd was given no list.

A member now reads serial numbers from the file `revoked` among its certificates. When that changes it restarts its etcd, which
ends the open connections, with a revocation list for both ports. It neither gives reports to such a certificate nor believes
its reports. On the way we fixed a smaller fault: a member whose new key was unreadable for a moment never tried it again.

`MemberSecurityTest.ARevokedCertificateLosesItsConnectionsAndOpensNoPort` and
`MemberSecurityTest.EtcdPicksUpACertificateWhoseKeyCouldNotBeReadAtFirst` show them.

Cost: each change of the list rebuilds the member. Still open: neither etcd nor a controller checks the list when it dials, so
a thief who has a member's key and also answers at a member's address is believed. That still takes a new authority.
