# A short cordon made a drain give a VM up as incompatible

**How it showed.** The only other host with a VM's devices was cordoned for 4 s. The drain called the VM `incompatible`,
never tried it again, and ended INCOMPLETE beside that free host.

**Cause.** Placement did not count cordoned hosts when it chose the reason, and a drain allowed that reason one try.

**Fix.** The reason is `no_capacity` if a cordoned host would fit. A VM that found no host, for either reason, is
blocked only for as long as there is none.

**Tests.** `incompatible-though-a-host-fits.py`; `DrainTest.AVmThatFitsNoHostIsTriedAgainOnceOneJoins`. The audit no
longer accepts `incompatible` while suitable hosts are drained.
