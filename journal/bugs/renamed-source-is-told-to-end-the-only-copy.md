# Just after a rename, Baton advised ending a guest's only copy

**How it showed.** A source was renamed while its handover was in doubt. For some seconds the paused copy's note offered only `vm end`, and so did a refused `vm adopt`. Found by an independent test of renames.

**Cause.** A copy that had given up counted as replaced whenever its record's owner had another name and was up. The old name is up until it has been silent for long enough.

**Fix.** The recorded copy is not replaced by its own host's former name. The note offers adoption, and an adoption that comes too early says to wait.

**Test.** The script of this name.
