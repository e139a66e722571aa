# With one controller dead, a waiting creation blamed the controllers

**How it showed.** A creation waited for the voters, and the command said that no controller had answered. A tester of the fixes
to pauses and revocations found it.

**Cause.** The reason comes after 3.5 s, and [no try was given that long](dead-controller-keeps-every-try-short.md).

**Fix.** As there. A `--timeout` of 5 s or less still ends before the reason comes.

**Test.** The script of this name.
