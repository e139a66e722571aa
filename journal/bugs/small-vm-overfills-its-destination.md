# A VM that was admitted for 5 MiB took 1 GiB

**How it showed.** A device that might regrow by 1 GiB had all of that allocated on a destination with 256 MiB available.

**Cause.** The check for room left regrowth out, and the allocation did not.

**Fix.** The check counts the largest regrowth of each device. Room for initial state is no longer allocated ahead of its
arrival.

**Tests.** The script.

**Cost.** A host refuses, or will not start, a VM whose largest regrowths it could not hold.
