# A test's forger was now and then not welcomed

**How it showed.** `test_a_forged_position_begins_no_generation…[with its own key]` failed in one full run, at a load of about 150. The controller closed the stream without a welcome.
It did not recur in 260 runs at loads of 100 to 160.

**Cause.** About 2 s after a host's stream ends, the controller records that the host is unreachable. A Hello that arrives during that write loses its own
compare-and-swap on the host's record. A Hello registers at most once, so the controller hangs up, and an agent dials again. The test's host dials once.
Each case's host follows the last one's, usually well within 2 s, so only a slow machine brought the two writes together.

With the dial put 1.9 to 2.3 s after the last stream, 3 of 254 were not welcomed, each within 0.1 s of the controller's `host_unreachable`.
The failed run kept no log, so that it had this cause is an inference.

**Fix.** `RogueHost` waits until the host that it stands in for is recorded as unreachable. It still dials once, and no assertion has changed. The same trial then gave 0 of 128.
Each such host costs up to 2 s more.
