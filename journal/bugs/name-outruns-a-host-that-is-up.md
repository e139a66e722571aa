# Open: just after a restore, a call outruns a host that the backup lacks

**How it shows.** In the first second after a restore, `baton vm create` gives out the name of a VM that runs on a host which
joined since the backup. `baton vm recover` can run such a VM twice. So can a recovery just after a controller has restarted,
before a removed host's refused agent has called again. A review of the fixes to lists and removed hosts found all three.

**Cause.** Those calls wait only for the hosts that the store knows. Any other must start again and register, and so is later.

**Not fixed yet.** The fix to try is that they also wait for some seconds after a controller has started in a store that was
restored.

**Tests.** The script of this name, `recovery-outruns-a-host-that-is-up` and `restarted-controller-forgets-a-refused-agent`,
which are expected to fail.
