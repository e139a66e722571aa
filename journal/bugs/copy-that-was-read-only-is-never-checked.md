# A copy that is read-only as its agent starts is never checked

**How it showed.** A VM restarted on that host, and could not leave. Found by an independent test of storages.

**Cause.** The agent could not register, so the controller had nothing to ask a witness, and recorded the storage as sound. The agent then had no news to report. A host that changed its storage's id skipped the check in the same way.

**Fix.** An agent that has not registered reports its mount as refused, or as unconfirmed if its id is changing. It reports again with each listing of its run.

**Test.** `test_a_copy_that_is_read_only_as_its_agent_starts_gets_no_vm_and_is_checked_later`.
