# A name was given out twice because a host's list was cut short

**How it showed.** After a restore a host had six VMs with large specs, and `db`, that the backup lacked. `db` was not listed,
and a second VM of that name was created. A tester of the clients found it.

**Cause.** A stored list holds 256 KiB or 1,000 copies. Nothing recorded that there were more, and the host counted as having
reported.

**Fix.** The list says that it is cut short. Whatever waits for every host's report then waits for that too, and says so. The
listed copies can still be adopted or ended, and the rest then show. Only a host's first report after a restore can have this
effect.

**Test.** The script of this name, and `unlisted-frozen-copy-runs-twice`, in which the same cause ran one VM twice.

**Cost.** New names and recoveries wait until such a list has been dealt with.
