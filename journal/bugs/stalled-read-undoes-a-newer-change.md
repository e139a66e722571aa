# A read that was held up let a command undo a newer one

**How it showed.** `host undrain` was given to a frozen controller, and lifted the cordon of a drain that began during the
freeze. A tester of that fix found it.

**Cause.** [The wait](waiting-command-undoes-a-newer-one.md) was measured when the read was sent, and counted back from when it
was answered.

**Fix.** A read that took over 100 ms is made again, with the longer wait. The limit doubles each time, so a slow link still
works.

**Test.** The script of this name.

**Cost.** One more read when a controller is slow. A call that is made within that limit of the command's start can still go
either way.
