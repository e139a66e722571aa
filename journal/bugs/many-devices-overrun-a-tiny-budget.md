# Pauses of a VM with many devices overran a tiny budget

**How it showed.** With 256 devices and a budget of 5 ms, eight pauses were tried and undone, and each took 7 to 18 ms. The
round's first list of bugs suspected it, and a run of a workload found it.

**Cause.** It takes time to tell each device's process to stop and to run. Neither the refusal of a budget nor the watchdog
counted that.

**Fix.** From 34 devices on, 30 µs are counted for each. A budget that cannot hold that three times is refused before any pause,
and the watchdog acts that much sooner.

**Test.** The script of this name.

**Cost.** A VM with 256 devices is refused a budget under 29 ms, [unless they share its process](packed-devices-are-refused-a-budget-that-fits.md). With 256 processes and 30 ms,
every pause was undone in three runs of three, where the VM used to move.
