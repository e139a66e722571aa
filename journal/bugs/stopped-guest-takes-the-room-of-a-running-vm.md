# A stopped guest took the room of a VM that had been running

**How it showed.** A hung host had both, and one slot was free. Baton cut the power and gave the slot to the stopped guest. Found by an independent test of fencing.
Reading found that a stopped guest was never moved aside either, so a VM could stay down beside one.

**Cause.** The brake left stopped guests out. The planner placed them with the rest, by priority and name.

**Fix.** A stopped guest gets only the room that would be left if every VM of a fenced or unreachable host had been placed. It may be moved aside like any VM.

**Test.** The script of this name; `moving-a-stopped-guest-off-a-dead-host-takes-the-last-room`, by which an independent test broke the first fix; and the last two tests of `tests/qemu/test_orders.py`.
