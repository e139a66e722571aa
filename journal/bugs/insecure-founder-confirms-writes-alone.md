# Without TLS, a founder confirmed writes that only its disk held

**How it showed.** It was listed among the limits, as lasting a tenth of a second. It lasts for as long as the other members stay out, and with five members a second disk did the same.

**Cause.** Only a certificate kept clients from a member until the quorum had its usual size.

**Fix.** Without TLS such a member listens at a spare port, as a joiner already did, and restarts etcd with its identity once enough have joined.
Members call it at its port for peers, where etcd 3.4 and 3.5 answer every call. To publish the spare port would have failed behind a firewall.

**Cost.** One more restart of etcd, and perhaps an election, after each founding without TLS. Beside a member of an earlier release it behaves as before.

**Test.** `tests/store/test_without_tls.py`.
