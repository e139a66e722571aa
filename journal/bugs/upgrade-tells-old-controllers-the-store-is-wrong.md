# During an upgrade, old controllers said that the store was wrong

**How it showed.** Once one controller had been upgraded from before checksums, the other said that the store was another
cluster's. The runbook's entry for that offers a restore. A tester of the operator's tools found it.

**Cause.** An old controller cannot read a value that ends in a checksum.

**Fix.** The old programs cannot be changed. install.md now says to stop them all first, and that their complaint is false.

**Test.** None, since it takes a build of the old version.
