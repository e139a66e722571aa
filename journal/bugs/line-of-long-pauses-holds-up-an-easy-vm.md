# An easy VM waits in line behind long pauses that it could pass (open)

**How it showed.** Twelve VMs whose devices take 10 s to stop were moving to one host. An easy VM missed a deadline of 6 s
there, on an idle link. A review of [an earlier fix](long-pause-with-more-state-keeps-the-turn.md) found it.

**Cause.** The slow VMs' pauses begin a second apart, and turns are given strictly in order.

**Tried.** Nothing, for lack of time. To let light pauses pass those that wait needs a bound, or a heavy one might never have
its turn.

**Test.** The script of this name, which is expected to fail.
