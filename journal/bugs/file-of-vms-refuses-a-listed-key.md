# `vm create -f` refused keys that its manual lists

**How it showed.** An independent test of the command line gave it a workload with `when_stuck` and `longest_pause_s`.

**Cause.** The runner had gained those keys and `backend`, and the command's reader had not.

**Fix.** It reads all three. A table of real guests is refused in its own words, since it names no images.

**Test.** The script of this name.
