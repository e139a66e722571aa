# A client of etcd could abort as etcd shut down

**How it showed.** `MemberSecurityTest.ARevokedCertificateLoses…` aborted once inside gRPC, in a run of the store's tests. With eight more
threads calling, it did so in 4 runs of 14. A member's supervisor and `baton backup` dial etcd in the same way.

**Cause.** Going by the assertion's message, gRPC's code for retries takes for granted that a stream which ends without an error has a status.

**Fix.** Channels to the store have retries off, as the controllers' always had. Every caller tries again by itself. Then none of 14 runs aborted.

**Test.** That test, but only now and then. The threads were not kept.
