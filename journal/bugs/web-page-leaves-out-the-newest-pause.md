# The web page left out the newest pause

**How it showed.** A handover was in doubt while 1,000 other migrations completed. Its pause, by far the longest, never showed.
A tester of the clients found it.

**Cause.** The page took the last 1,000 to begin.

**Fix.** It takes the last 1,000 to end.

**Test.** The script of this name.
