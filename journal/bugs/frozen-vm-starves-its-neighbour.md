# A frozen VM kept the link from its neighbour

**How it showed.** A healthy VM sent nothing over an idle link, and failed at its deadline.

**Cause.** A read of a device counted as use of the link for as long as it was unanswered.

**Fix.** After two ticks with no answer it no longer does, and the link goes to the next attempt. Nothing fails: the attempt
takes its place again when the answer comes. If time runs out first, the failure says that the process had yet to answer.

**Tests.** The script; `Outflow.AReadThatIsNotAnsweredStopsCountingAsWork`.

**Cost.** None.
