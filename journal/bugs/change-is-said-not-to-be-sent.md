# A command said that it had sent no change, and had

**How it showed.** `cluster create` lost its answer, and said so of a cluster that it had created. A tester of that fix found
it.

**Cause.** [The new advice](waiting-command-undoes-a-newer-one.md) took a key without an etag to mean that nothing had been
sent.

**Fix.** It says that only if the wait for an etag failed, and gives advice only if the command has used its key.

**Test.** The script of this name.
