# A slow link was taken for a lost host

**How it showed.** The round trip rose to 1.1 s in precopy, and the migration failed with `peer_lost`.

**Cause.** The source left a working link after three late pings. A new one needed three round trips within 2 s, so none
came up.

**Fix.** A source dials as soon as pings are late, but leaves the old link only once a new one is up, or after 3 s of
silence. A dial gets six of the round trips that the kernel has measured, if that is more than 2 s, up to 10 s.

**Tests.** `slow-link-is-taken-for-a-lost-host.py`.

**Cost.** When a destination really is gone, its transfer counts as interrupted after 3 s instead of 1 s.
