# The audit's own test points stretched pauses

**How it showed.** The round's first list of bugs had nine pauses of 0.33 to 4.4 s in `scripts/audit --peak 2000`, with no fault on their
hosts. All stood still after the give-up, and once two hosts went on together.

**Cause.** To strike in a phase, the runner has the next agent that enters it wait for an answer. An agent enters `handover` just before it
passes the grant on. The runner has one thread, which may be busy with another fault, and it may then strike a controller, or nothing. The
agent had stood still all that time, and the record showed no fault on its host.

**Evidence.** `--peak 750` on 12 cores, seed 271001, under a trace of the scheduler. The two longest pauses, of 322 and 250 ms, were on four
different hosts and ended in the same millisecond. In each, an agent had gone to sleep in the test point's `poll` as it entered `handover`,
and the runner was cutting another host's power. The next run recorded the holds: pauses of 451 and 371 ms had holds of 428 and 334 ms.
With `--tenants`, seed 271009, and on another run, holds explained all seven pauses of 0.33 to 1.8 s.
In the first run, the longest that a thread with real-time priority waited for anything else was 23 ms: for a lock of the agent's, the history's file, or the kernel.
`--peak 2000` itself does not finish on 12 cores, so its nine pauses are explained only by their likeness to these.

**Fix.** The agent records each hold, and the VM its give-up. `pauses_fit_the_budget` takes off the time for which the grant was held:
on the source from the give-up until the grant arrived, and on the destination until the VM ran. It excuses nothing else, and
`only_a_handover_stretches_a_pause` is unchanged. An agent has test points only if it is started with `--test-points`.

A second reader [accepted that](../reviews/held-turns.md). `reasons_are_true` also no longer crashes on a migration that only a watch has shown.

**Tests.** `test_a_pause_is_excused_only_the_time_for_which_the_runner_held_its_grant`; the short audit checks that both events are recorded.
