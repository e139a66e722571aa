# A mistyped name had no failures

**How it showed.** `baton events --failures --vm wbe` printed nothing, and exited with 0. Found by an independent test of the clients.

**Cause.** The name was only a filter.

**Fix.** The command exits with 3 if a name has neither a record nor an event. A deleted VM's events can still be read.

**Test.** `test_a_mistyped_name_is_an_error_but_a_deleted_vms_events_can_be_read`.
