# A deletion that met a frozen controller ended a later VM

**How it showed.** `vm delete db` lost 2 s at its first controller. Meanwhile a colleague deleted db and made another, which the
command then ended. A tester of that fix found it.

**Cause.** Its read did not [say how long it had waited](waiting-command-undoes-a-newer-one.md), since it tries each controller
only once.

**Fix.** It says so now, and so does that of `vm recover`. A VM that was created during the wait has no etag for it.

**Test.** The script of this name.
