# A late fence took back a removal

**How it showed.** A fence waited 2 s for a paused controller. Meanwhile a colleague fenced the host and removed it. The first
fence then landed, and the host was listed again. A tester of the clients found it.

**Cause.** Every fence cleared the removal, and a removal keeps the number of the run, so the old word still fitted.

**Fix.** A fence leaves a removed host removed. There are three exceptions, in which the fence is news: the host is a voter that
was removed without a fence, and would otherwise lose its vote on nobody's word; it is not accounted for since a restore; or an
agent is being refused its name.

**Test.** The script of this name.
