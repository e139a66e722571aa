# An earlier version's command line made a backup that could not be used

**How it showed.** After the controllers were upgraded, a backup by 0e7fac4 exited with 0. So did its restore, but no controller
could use the store. A tester of the operator's tools found it.

**Cause.** Values now end in a checksum, which that version copies. The restore added a second, and did not check that the
cluster's record could be read.

**Fix.** A restore takes such checksums off, and refuses a backup that names no cluster.

**Test.** The script of this name, which makes the file as that version does. The tester's first script, with the real programs
of 0e7fac4, passes too.
