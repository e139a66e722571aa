# A guest's socket confirmed another number

**How it showed.** `write 7 -1` was confirmed, and stored 2^64 - 1. `write -4294967289 5` overwrote slot 7. A tester of the
clients found it.

**Cause.** A stream wraps a negative number round. [An earlier fix](write-confirms-another-number.md) had mended only the command
line.

**Fix.** A request with a sign in it is refused.

**Test.** The script of this name.
