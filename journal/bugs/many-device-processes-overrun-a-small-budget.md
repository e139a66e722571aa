# Open: with 256 device processes, an undone pause can overrun a small budget

**How it shows.** A check of [the fix for packed devices](packed-devices-are-refused-a-budget-that-fits.md) found it. With budgets of 30 and
40 ms, nearly every pause is undone, and 4 of 48 lasted 68 to 92 ms. The machine's load average was over 100 on 32 cores.

**Tried.** The next 128 such pauses ran under a trace of the scheduler, and none overran. So the cause is not known.

**Test.** The script of this name, which shows it only now and then.
