# A slow backup overwrote one that had finished

**How it showed.** A backup stalled while it wrote. The same command was given again, and succeeded. The first then wrote its
older contents over that file. A tester of the operator's tools found it.

**Cause.** Both used one draft, and the rename replaced whatever was there.

**Fix.** Each has a draft of its own, and the rename never replaces a file. A draft is removed if the command fails, but stays
if it is killed.

**Test.** The script of this name.
