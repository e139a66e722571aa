# A second drain's cap was ignored

**How it showed.** A host was in two drains. The later had a cap of 20 Mbit/s, and its migrations sent many times that.

**Cause.** A host got the weight and the cap of its first drain only.

**Fix.** It gets the lowest of its parts of the caps of all its unfinished drains. A part says which drains it allows
for, and until one comes that allows for a new or changed drain, the host has an equal part of that drain's cap.

**Tests.** `second-drains-cap-is-ignored.py`; `AllocatorTest.ADrainsLowerCapReachesItsHostsAtOnce`.

**Cost.** A capped drain also slows the other drains of its hosts.
