# A member with an expired certificate said that it was ready

**How it showed.** The store's certificates had expired, and it served on the connections that it had. A member was restarted, could reach nobody, and told systemd
that it was ready. So the next was restarted, and the store was down. Found by an independent test of the clients.

**Cause.** A member that finds no leader says that it is ready, since the others may be started only afterwards. It did so even if it could not have found one.

**Fix.** It does not while its own certificate is out of date, or another member refuses it.

A member that was cut off made [the same mistake](cut-off-member-says-that-it-is-ready.md).

**Test.** The script of this name. The case of a refusal has none.

**Cost.** On a machine whose clock is outside the certificate's dates, `systemctl start` returns only once the clock is right.
