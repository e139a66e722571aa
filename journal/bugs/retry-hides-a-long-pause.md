# A second attempt hid the first one's long pause

**How it showed.** A tester of the monitoring found it. A destination rebooted in the handover, the guest stood still for seconds, and a second attempt
moved it. The command line said that it had paused for 2 ms, and `BatonPauseOverBudget` stayed silent.

**Cause.** A migration's totals kept only the last attempt's pause.

**Fix.** They keep the longest, with its prediction. A pause that is undone before the grant is still in no such figure: it is counted, and adds to what the guest has lost.

**Cost.** `pause_us` of a migration no longer always means its last pause.

**Test.** The script of this name.
