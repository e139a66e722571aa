# A pause that overruns and is then undone is reported nowhere: no alert, and "the guest lost 302 ms in all"

Found by an independent test of the clients, on 7f6ed569. It is open, and no fix has been tried. `undone-pause-over-budget-raises-no-alert` shows it.

**How it shows.** The source host stands still for 3 s in a pause (promises.md: `pause`, column Paused, in bold). The pause is undone, and the migration then completes. A real Prometheus with the packaged rules raises nothing, the counter stays 0,
and `migration watch` says "paused for 1.9 ms of the 300 ms allowed ... the guest lost 302 ms in all". The same freeze a moment later, in the handover, fires the alert. By reading, so it is for every overrun before the grant, which includes the
known ones that this alert is meant to show (a stolen core, a real guest's slow flush), and the web page's chart lacks them too.

**How often:** 3 of 3. The control passes.

**Cause.** `src/monitoring/metrics.cc:184` looks only at `tally.pause_us`, which is set only after a grant (`src/migration/protocol/source.cc:382`). An undone pause is kept only as `min(length, budget)` (`source.cc:301`).
That cap is right for the allowance, but the tally has no other figure. The VM's process knows how long it was really paused, and the tally could carry the longest.
