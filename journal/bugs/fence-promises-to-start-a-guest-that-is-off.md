# A fence's event said that a guest which had powered off was to start

**How it showed.** A guest powered off while its agent was down, and its host was fenced. It rightly stayed off. Found by an independent test of real guests.

**Cause.** Only the shared storage knows of that power-off, and controllers do not read it. The event claimed more than they know.

**Fix.** Only the words: for a real guest, `vm_lost` adds "unless it had powered itself off".

**Test.** `test_a_fence_does_not_promise_to_start_a_guest_that_has_powered_off`.
