# A lowered budget hid a long pause

**How it showed.** The budget was lowered from 30 s to 100 ms during a pause of 4 s, which was then reported as 107 ms. A review
of that fix found it.

**Cause.** [A fix](paused-agent-invents-a-long-pause.md) judged both hosts' figures by the present budget.

**Fix.** The destination goes by the largest budget that the attempt has had.

**Test.** The script of this name.
