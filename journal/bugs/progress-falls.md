# `percent_done` fell when a controller restarted

**How it showed.** A migration and its drain went from 99% to 0 when the controller restarted. The figure could also
fall from one controller to the next.

**Cause.** It was only in each controller's memory.

**Fix.** The API shows only a stored figure. The planner keeps those of all unfinished migrations and drains under one
key, and only raises them. The last record of each keeps its own.

**Tests.** `progress-falls.py`; `DrainTest.ProgressOutlivesTheControllerThatHeardOfIt`. The audit's
`progress_never_falls` again compares every controller and every run.

**Cost.** Up to four more writes a second while anything moves, fewer as the key grows: about one a second of 60 KB with
2,000 migrations. The figure lags by as long.
