# A host that the store does not know loses both its directories (open)

**How it shows.** The host joined after the backup, and a VM moved there. After the restore its run and data directories are both gone, while
the VM runs on. Its agent is let in and reports no VMs, so `baton vm recover` runs the VM twice. The script of this name is expected to fail.

**Cause.** An agent finds a lost run's processes by the host's lock id. That is kept in the store, the run directory and
[the data directory](unknown-host-hides-a-vm.md), and all three have lost it.

**Not fixed.** These were weighed, and not built:

| Way | What stands against it |
| --- | --- |
| Refuse a new host if the machine has any VM that it cannot account for | Several hosts can share a machine, as in `baton up`, and nothing says whose those VMs are |
| Make the lock id from the cluster's id and the host's name | It would not help a host that already has an id, nor one that has been renamed. It is the most likely fix, but changes what every agent relies on to keep out a second one |

After a restore, look for VM processes on a host whose directories were emptied before you recover a VM.
