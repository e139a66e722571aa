# A member with a new certificate was taken for a revoked one

A tester of the operator's tools found it. A member was given a new certificate, and the old one was then revoked. That member never
served again, and the next restart of another stopped the store.

Members kept the connections over which they ask each other for reports, and TLS shows a certificate only in the handshake. So both
directions went on with the old one, and were refused.

A member now dials again whenever either end of such a connection is refused, and whenever its list of revoked certificates changes.

The script of this name shows it.

Cost: up to two handshakes a second with each member that refuses.
