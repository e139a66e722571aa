# A fence waited for a stopped guest, and failed

**How it showed.** `host fence --wait` said "Still down: 1" of a guest that an operator had stopped. Found by an independent test of fencing.

**Cause.** Each command had its own list of the states that are not down, and this one lacked `STOPPED`.

**Fix.** The commands share `is_running` and `is_down`.

**Test.** The script of this name.
