# A VM that hung was shown as running

**How it showed.** A stopped QEMU, or a frozen simulated VM, stayed `running`, and a dry run said that it would move. After an
agent's restart, `vm stop --force` did not reach a process that could not answer. Found by independent tests of real guests.

**Cause.** Nothing asked a process anything outside a migration. And an agent leaves an adopted process alone until that says
which VM it is.

**Fix.** The agent pings each process every 2 s, through QEMU for a real guest, and reports four looks with no answer. The VM is
then `unknown`, and can still be restarted. The agent that starts a process writes its identity to the run folder, and the next
reads that if the process is silent.

**Test.** `tests/qemu/test_unseen_ends.py`.

**Cost.** An idle VM's process wakes every 2 s.
