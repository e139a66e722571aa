# During an upgrade, old controllers call the store wrong

**How it showed.** Once one controller was upgraded from 0e7fac4, the other said that the store had lost writes, and then that it was
another cluster's. The runbook offers a restore for that. No data was lost. A tester of the operator's tools found it.

**Cause.** Values now end in a checksum, which the old program cannot read. docs/install.md did not say so.

**Fix.** Only to the documents, since the old program cannot be changed: upgrade all controllers together, and restore nothing.

**Test.** None. It would need a build of the old version.
