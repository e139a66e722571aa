# A host that the store had never heard of hid a running VM

**How it showed.** A host joined after the backup, and a VM moved there. After the restore its run directory was gone, and its
new agent reported no VMs. `baton vm recover` then ran the VM twice. A reading of docs/limits.md found it.

**Cause.** An agent was questioned about the last run's processes only if the store had a record of that run.

**Fix.** In a store that has been restored, a host with no record that has attached before first gets a record which stands for
its lost run. Its agent is then questioned like any other. While it is refused, the host has not reported, so nothing is
recovered.

**Test.** The script of this name.

**Cost.** Such a host calls twice, and so attaches a fraction of a second later. If it dies between the two calls, recoveries
wait until it returns or is fenced.
