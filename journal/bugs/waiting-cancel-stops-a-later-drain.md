# A cancel that had waited stopped a later drain's migration

**How it showed.** `migration cancel db` waited on a link that was down, and then cancelled the migration of a drain that had
begun meanwhile. A tester of that fix found it.

**Cause.** [It was refused](waiting-command-undoes-a-newer-one.md) only if an operator had started that very migration.

**Fix.** It is refused for any migration that began after its etag.

**Test.** The script of this name.
