# A path that had become slow used up a guest's allowance

**How it showed.** A path fell from 800 to 10 Mbit/s just after one VM had crossed it. The next VM lost five pauses and was
refused, although it moves at its first attempt if the path was always slow.

**Cause.** That of [fast-past-dooms-a-slow-path](fast-past-dooms-a-slow-path.md), by another route. A pause was predicted from
the best rate of its own path, which never fell for as long as the link was in use.

**Fix.** If an attempt ends in a pause whose state is still on the way after twice the expected time, later pauses on that link
are predicted only from what it carries now (`Scheduler::watch_pause`).

**Tests.** `Allowance.IsNotUsedUpByPausesThatCountOnWhatThePathOnceCarried`.

**Cost.** It takes one lost pause to find out. After that, pauses on that link ask for a reservation more readily.
