# An allowance below the pause budget refused a VM that could have kept it

**How it showed.** With `--max-guest-loss 100ms`, a busy guest that had lost nothing was refused: "the pause would take 91 ms".
With `--pause-budget 100ms` as well, it moved, and lost 72 ms.

**Cause.** The rounds aimed at the pause budget, and stopped once the rest fitted that. The allowance was looked at only as the
pause was about to begin, and a misfit then was final.

**Fix.** The source's pause budget is the smaller of the two from the start. A failure that advises a longer pause names the
allowance too, if that is what limits it.

**Tests.** `Allowance.IsWhatTheRoundsAimAtIfItIsLessThanThePauseBudget`; `Allowance.IsNamedIfItIsWhatNoPauseFits`.

**Cost.** None.
