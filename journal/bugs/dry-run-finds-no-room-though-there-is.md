# A dry run found no room where there was some

**How it showed.** With two device models and three kinds of host, the dry run said `no_capacity`, and the drain then finished.
A tester of the clients found it.

**Cause.** Each VM took the first slot that would do, and kept it.

**Fix.** A VM that has another choice makes way, so the dry run finds a placement whenever there is one.

**Test.** The script of this name.
