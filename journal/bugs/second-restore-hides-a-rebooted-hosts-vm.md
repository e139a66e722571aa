# A second restore hid a rebooted host's VM, which then ran twice

**How it showed.** A backup from before a host had joined was restored, and the host rebooted. Then a newer backup was restored.
The agent was refused, and told to use another `--run-dir`. With that it got in, its VM was listed as missing, and `vm recover`
ran it twice. Seed 495000 of `check-promises` met the refusal. A tester of the clients found it.

**Cause.** With no record and an empty run directory, the agent drew a new lock id. The newer backup had the old one, and the
agent looked only for locks of that.

**Fix.** The data directory keeps the id with which the host last attached, so a reboot draws no new one. If that differs from
the record's, the agent searches for both, and goes on with that of its VMs. If the data directory was lost as well, the refusal
now says to keep the run directory and fence the last run.

**Test.** The script of this name, and `test_a_lock_id_that_the_store_has_lost_hides_no_vm`.

**Cost.** One more file in the data directory.
