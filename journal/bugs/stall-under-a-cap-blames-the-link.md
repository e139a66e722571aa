# A stall under a cap blamed the link

**How it showed.** A guest that wrote 12 MiB/s stalled under a cap of 20 Mbit/s. The failure said that the link carries 30 MiB/s, and advised a faster one. Found by an independent test of the core.

**Cause.** It quoted the rate of a pause, which may exceed a cap. Its advice went by what limited the host just then, and a resting attempt sends nothing.

**Fix.** If the host's cap is below that rate, the failure quotes the cap and advises raising it.

**Tests.** The script of this name, and `StallUnderACap.NamesTheCap`.
