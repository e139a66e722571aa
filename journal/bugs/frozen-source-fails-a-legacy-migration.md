# A frozen source made another host's legacy migration fail

**How it showed.** A review of the fixes to turns suspected it. While one source's agent was frozen, a legacy host's VM that regrows every 300 ms lost
nine attempts to the same destination, and failed with `legacy_regrowth`. With nothing frozen it moves in 0.3 s.

**Cause.** Each turn was held for the frozen source's answer to `Quiet`, until its link was given up after 3 s. A legacy source has spent its one acknowledgment
by then, so a regrowth during the hold ends the attempt.

**Fix.** A source that has said nothing at all in the 400 ms since it was told to be quiet is not waited for again, until it speaks. So one attempt is lost at most.

**Cost.** If it wakes during a pause, it may send a window before it reads `Quiet`. That was already so once a hold had run out.

**What is left.** A source that answers pings, but whose chunks are all lost, is still waited for at each turn until its own attempt ends. That was not run with a legacy peer.

**Test.** The script of this name.
