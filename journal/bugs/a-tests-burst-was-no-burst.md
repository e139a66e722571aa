# A test's burst was spread out by other processes

**How it showed.** `test_a_burst_waits_in_the_senders_own_interface…` failed on a busy machine: 428 datagrams of 500 passed a short queue, where under 400 may.

**Cause.** The queue drained while the sender waited for a processor. No program of Baton's takes part.

**Fix.** The sender has a real-time priority. In 120 runs on one busy core, up to 431 passed before, and up to 217 after.
