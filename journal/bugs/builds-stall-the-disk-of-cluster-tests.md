# The cluster tests shared a disk with the builds

**How it showed.** One run of CI failed four reproductions that had just passed on the same commit:
`revoked-certificate-gets-in-on-an-old-disk`, `agent-waits-for-a-hung-disk`, `bad-position-keeps-a-pair-down` and
`late-change-undoes-a-newer-one`. Its output is lost, so **the cause below is likely, and not proven**.

**What they share** is only a moment. They are numbers 1,117, 1,150, 1,151 and 1,189 of the pool's 1,772 tests, so they ran together.

**Cause.** A store's sync [had been seen](../test-time.md) to wait half a minute behind the builds' output, and `scripts/test` was meant to
keep the pool's files in memory since. It never did. It asked `findmnt -O noexec` whether programs may run there, which to
`findmnt` means "lacks the option `exec`", and matches every mount. CI runs in a fresh clone, where the sanitizers' builds write
gigabytes. A run in a tree that is already built writes almost nothing, which would explain why the same commit had passed.

| Tried on 0ce8a3db | Runs of the four | Failed |
| --- | --- | --- |
| 20 at once on 10 cores, beside 30 busy loops at the builds' priority | 400 | 0 |
| The same, among the 121 scripts that were their neighbours in the pool | 4 | 0 |
| All of a cluster's processes, or those of one program, stopped for 2 to 12 s at a random moment | 261 | 0 |
| Their filesystem frozen once, for 35 s | 24 | 7, and each script at least once |

Five of those seven ended with a command's "no controller answered within 15 s", and two at their own limits of 30 s. None met a wrong answer.

**Wrong guesses.** Slow readings of `/proc/locks`: only an agent that cannot see its last run's processes reads it, and
`late-change-undoes-a-newer-one` restarts no agent. The limit of 32,768 process ids: a pool of 32 keeps about 10,000 threads.

**Fix.** The option is now `+noexec`, and no build runs beside a cluster test. A failed reproduction's line at the end of a run says whether
its bug showed or which step failed, and its report has the ends of the programs' logs.

`agent-waits-for-a-hung-disk` also had a race of its own, found by reading. It started an agent without waiting for the killed one to end, and
an agent waits only 2 s for that one's lock. It now waits, as systemd does.
