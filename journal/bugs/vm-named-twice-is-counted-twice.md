# A VM that was named twice was counted twice

**How it showed.** `vm delete a a` said that it had deleted two VMs. A tester of the clients saw it.

**Cause.** Each word made a call.

**Fix.** A name that comes again is skipped.

**Test.** `test_a_vm_that_is_named_twice_is_deleted_once`.
