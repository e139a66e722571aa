# The web page said that no VM had switched over, beside one that had

**How it showed.** A finished drain's view said so once its migrations had expired. A tester of the clients found it.

**Cause.** Those words stood for any empty list.

**Fix.** It says that no recent migration has paused its VM.

**Test.** The script of this name.
