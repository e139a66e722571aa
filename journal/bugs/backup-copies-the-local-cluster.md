# A backup copied the local cluster in place of the one that was named

**How it showed.** With `--controllers` and no `--store`, on a machine that also had a cluster from `baton up`, `cluster backup`
copied that one and exited with 0. A tester of the operator's tools found it.

**Cause.** It fell back on the local cluster whenever `--store` was left out.

**Fix.** With `--controllers`, `backup` and `restore` need `--store`, and `web` needs `--at`.

**Test.** The script of this name.
