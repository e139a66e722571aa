# A test's forger was once not welcomed (not traced)

**How it showed.** `test_a_forged_position_begins_no_generation…[with its own key]` failed in one full run, at a load of about 150. The controller closed the stream without a welcome.
No generation began, since the later cases on that cluster passed.

**Likely cause.** A controller closes such a stream while it awaits a majority of the voters, or if the registration's write has no outcome. An agent dials again, and the test's host does not.

**Attempts.** It did not recur in 260 runs of 1,780 cases, up to 40 runs at once, at loads of 100 to 160. The test now prints the controller's log when it fails.

In the same full run, `test_jitter_adds_up_to_so_much_to_a_round_trip` measured 9.9 ms for 7.3. It is a timed test, and other work was sharing its cores.
