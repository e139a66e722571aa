# A clean power-off without storage is logged as a crash

**How it shows.** A guest shuts down while its host's mount is away. It rightly stays off, but gets a `vm_crashed` event. Found by an independent test of the two fixes that cause it.

**Cause.** The host [reports it as stopped](switched-off-guest-is-listed-as-running.md) until the storage has the power-off, and [such a report counts as a crash](power-cut-leaves-no-event-of-a-crash.md).

**Open.** Each of the bugs that they mend is worse, so both stay. The report has to say why the process ended.

**Test.** The script of this name, which is expected to fail.
