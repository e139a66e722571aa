# Only a name's first address was dialled

**How it showed.** A host listened on IPv4, and its name also had an IPv6 address. No VM could reach it.

**Cause.** A dial took the first address that the lookup gave.

**Fix.** It tries up to four in turn, each with its own time limit.

**Tests.** `only-a-names-first-address-is-dialled.py`.
