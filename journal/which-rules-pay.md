# Which of the scheduler's rules pay

**The problem.** The scheduler gained a rule for each case that failed, and nobody had checked since whether each still earned its place. I expected to delete about a third of them. One went.

Each was switched off in turn, in `baton-drain-study` (seeds 1 to 24 of six shapes). The figures are drain time over floor; then, over all shapes, bytes sent over state, and the mean of each drain's
longest pause. Where that showed no gain, the simulator's scenarios were run without the rule too. Differences under 0.01 are noise, and in `tenants` those under 0.05.

| Switched off | `equal` | `uneven` | `busy` | `tenants` | `far` | `devices` | Sent | Pause, ms | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 1.091 | 1.219 | 1.110 | 1.092 | 1.096 | 1.059 | 1.021 | 41 | |
| Only the hosts with the most left serve two destinations | 1.077 | 1.171 | 1.099 | 1.092 | 1.086 | 1.060 | 1.021 | 41 | **Deleted** |
| Two destinations at a time | 1.169 | 1.379 | 1.192 | 1.114 | 1.151 | 1.090 | 1.019 | 40 | Pays |
| Slow destinations are served beside the usual ones | 1.100 | 1.437 | 1.111 | 1.032 | 1.097 | 1.060 | 1.020 | 41 | Pays |
| A slow path may grow | 1.093 | 1.252 | 1.112 | 1.092 | 1.095 | 1.061 | 1.021 | 41 | Pays |
| A second attempt on a path | 1.086 | 1.242 | 1.115 | 1.066 | 1.085 | 1.062 | 1.021 | 41 | Pays on uneven fleets |
| That second attempt waits until its turn is near | 1.097 | 1.230 | 1.111 | 1.098 | 1.089 | 1.061 | 1.021 | 41 | Pays a little |
| State that may regrow waits for its turn | 1.099 | 1.198 | 1.108 | 1.072 | 1.092 | 1.062 | 1.024 | 41 | Saves bytes |
| It also waits behind memory | 1.090 | 1.221 | 1.115 | 1.094 | 1.103 | 1.063 | 1.025 | 41 | Saves bytes |
| A host keeps to its share of its rack | 1.097 | 1.214 | 1.111 | 1.039 | 1.081 | 1.065 | 1.022 | 46 | Shortens pauses |
| A path keeps to its share of its destination | 1.093 | 1.208 | 1.110 | 1.040 | 1.090 | 1.062 | 1.021 | 46 | Shortens pauses |
| A path is cleared before a pause | 1.092 | 1.220 | 1.111 | 1.080 | 1.098 | 1.061 | 1.021 | 42 | Shortens pauses |
| The longest load goes first | 1.091 | 1.219 | 1.110 | 1.092 | 1.096 | 1.062 | 1.021 | 41 | Six VMs with slow devices take 4.2 s without it, and under 3.4 with it |
| No share binds while the host's rate is growing | 1.090 | 1.210 | 1.110 | 1.068 | 1.076 | 1.061 | 1.021 | 41 | Costs a little, but `Starvation.ABusyGuestMovesBesideATenantsQueue…` fails without it |
| Overdue attempts go first | 1.091 | 1.219 | 1.110 | 1.107 | 1.094 | 1.059 | 1.021 | 41 | Without this and the next, six tests of starvation and livelock fail |
| An attempt that keeps regrowing goes last | 1.091 | 1.219 | 1.110 | 1.092 | 1.096 | 1.059 | 1.021 | 41 | See above |
| A brief round does not wait | 1.092 | 1.218 | 1.111 | 1.090 | 1.096 | 1.061 | 1.021 | 40 | `CrowdedLink.AVmThatNeedsOnlyAMoment…` fails |
| A path that failed a pause is trusted less | 1.091 | 1.219 | 1.110 | 1.092 | 1.096 | 1.059 | 1.021 | 41 | `Allowance.IsNotUsedUpByPausesThatCount…` fails |
| One destination if chunks are small and costly | 1.076 | 1.191 | 1.100 | 1.092 | 1.078 | 1.064 | 1.022 | 41 | It saves processor time, which the simulator lacks: [26 s a GiB against 23](leaving-congestion-to-the-kernel.md) |
| An attempt served out of turn waits again | 1.089 | 1.210 | 1.107 | 1.093 | 1.093 | 1.062 | 1.021 | 41 | [0.5% fewer bytes](keeping-sources-apart.md) with real processes |
| A lagging path leaves its place to another | 1.089 | 1.227 | 1.110 | 1.092 | 1.097 | 1.059 | 1.021 | 41 | Not shown: no host falls silent in these fleets |
| A pause counts on more than its path has carried | 1.091 | 1.217 | 1.112 | 1.112 | 1.095 | 1.059 | 1.021 | 40 | Not shown |
| Padding before a pause | 1.091 | 1.218 | 1.110 | 1.092 | 1.095 | 1.058 | 1.021 | 41 | Not shown: the simulator has no slow start |
| The least round trip is shared within a rack | 1.097 | 1.215 | 1.108 | 1.060 | 1.092 | 1.061 | 1.021 | 41 | Not shown |

With real processes, in turn on a quiet machine, deleting that rule took `short-queues` from 1.077 and 1.078 to 1.075 and 1.081, and `few-spares` from 1.175 and 1.128 to 1.133 and 1.151. So it changed nothing
there, except that both runs of `few-spares` then redirected one attempt.

Three rules about reservations changed no figure by over 0.001, so these fleets hardly call on them: the guess of a rate in a crowd, skipping the measurement between destinations that have proved alike, and
the wait for a cheaper overdue attempt. No scenario failed without any of them. They and the rows marked "not shown" stay for now, since a study that does not reach a rule says nothing about it.
They are the next to try, with real processes, on `heavy-stops`, `busy-guests` and a drain with kills.

Rules about real TCP and threads (spare channels, BBR, holding others' state on a fast path) cannot be judged in the simulator, and were not tried.
