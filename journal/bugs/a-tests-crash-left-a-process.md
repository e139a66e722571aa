# A test's crash of a host could leave a process behind

**How it showed.** On a busy machine, `test_a_stopped_process_holds_back_only_the_vm_of_its_name` gave up waiting for a crashed
host's processes to exit. The agent's log ended with `process_lost` and `recovering`.

**Cause.** `Cluster.crash` listed a host's processes once, and killed them in turn. The agent saw its VM die, and started
another before its own turn came. Baton was right, and the test's crash was not one.

**Fix.** It stops them all first, and kills until none is left.

**Tests.** Every test that crashes a host.
