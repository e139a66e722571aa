# A late drain put back a cap that had been lifted

**How it showed.** `drain --cap` was held up and given again, and the cap was lifted. The first try then started a second drain,
whose cap held both. A tester of the clients found it.

**Cause.** A change of a cap decided only that drain's.

**Fix.** It also decides the caps of that drain's hosts, and a start with a cap yields to that.

**Test.** The script of this name.
