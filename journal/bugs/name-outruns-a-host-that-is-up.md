# Just after a restore, a call outran a host that the backup lacked

**How it showed.** In the first second after a restore, `baton vm create` gave out the name of a VM that ran on a host which had
joined since the backup. `baton vm recover` ran such a VM twice, also just after a controller had restarted. A review of the
fixes to lists and removed hosts found it.

**Cause.** Those calls waited only for the hosts that the store knows. Any other must start again and register, and so is later.

**Fix.** In a store that has been restored, they also wait until the controller has had it for 4 s. A host that takes longer to
call counts as one that stays away.

**Test.** The script of this name, `recovery-outruns-a-host-that-is-up` and `restarted-controller-forgets-a-refused-agent`.

**Cost.** Once a store has been restored, new names and recoveries wait for up to 4 s whenever a controller starts.
