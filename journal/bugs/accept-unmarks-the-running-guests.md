# An acceptance unmarks the guests that are running

**How it showed.** One guest was accepted after a move. Another, which was running, later booted from a copy of that folder and lacked a synced write. Found by an independent test of [guests' marks](../each-guests-own-mark.md).

**Cause.** The one number covers every guest, and its file is copied with the folder.

**Fix.** `storage accept` also writes a file that is named after that file's inode. A guest that has not stopped is accepted only where the two agree.

**Test.** The script of this name.
