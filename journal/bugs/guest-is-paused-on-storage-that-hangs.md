# A guest was paused on storage that had hung for seconds

**How it showed.** The pause waited for a flush, and could not be undone. An independent test of the operator's tasks found it.

**Cause.** A source used the storage once, for the shared claim, which may be minutes before the pause.

**Fix.** A real guest's source reads it every second from then on, as a destination does, and pauses only within 2 s of an answer.

**Test.** The script of this name.
