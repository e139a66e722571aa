# A bad bit in a host's position kept a pair of hosts down

**How it showed.** One bit of `.store-position` went bad. The controller logged a false `unproven_rollback`, and with one or two
hosts nobody could outvote it. A tester of the operator's tools found it.

**Cause.** The file had no checksum, and was preferred to the sound copy beside it.

**Fix.** Both files begin with a checksum, and one that fails it is passed over.

**Test.** The script of this name.

**Cost.** The files have ten more bytes, which an earlier version ignores.
