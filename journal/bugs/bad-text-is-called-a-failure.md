# Text that was not UTF-8 was called a failure

**How it showed.** A cordon with such a reason exited with 1, and not 2. A tester of the clients found it.

**Cause.** The command sent it, and a controller answers `INTERNAL` for a request that it cannot parse.

**Fix.** The command line refuses an argument that is not UTF-8.

**Test.** The script of this name.
