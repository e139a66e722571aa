# Open: with 256 device processes, an undone pause can overrun a small budget

**How it shows.** A check of [the fix for packed devices](packed-devices-are-refused-a-budget-that-fits.md) found it. With budgets of 30 and
40 ms, nearly every pause is undone, and 4 of 48 lasted 68 to 92 ms. The machine's load average was over 100 on 32 cores.

**Tried.** The next 128 such pauses ran under a trace of the scheduler, and none overran. So the cause is not known. Nor did 64 more on four cores, at a load
average over 100: the longest took 15 ms, and the devices took 3 ms to stop and 3 to run again. A [stolen core](stolen-core-overruns-a-pause.md) would explain it.

The VM seldom moves because the watchdog keeps 18 ms of the 30 for those processes to run again, and the pause needs more than the rest. To keep less would make
overruns likelier. To refuse such a VM at once would spare it eight pauses, but would only hide the overrun, so neither was done.

**Test.** The script of this name, which shows it only now and then: in none of its last 40 runs, on four busy cores. Nothing was changed that would end it.
