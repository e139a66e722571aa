# An interrupted `baton up` left a process that `baton down` missed

**How it showed.** Ctrl-C while the programs started left one running for good. A tester of the clients found it.

**Cause.** A program was noted only after it had been started.

**Fix.** Its name is noted first. The next command looks for a process with just that command line, in that program's directory.

**Test.** The script of this name.
