# QEMU garbled the agent's log

**How it showed.** QEMU's messages stood in the log as plain text, sometimes in the middle of a line. An independent test of the promises
under load found it.

**Cause.** `baton-qemu` copied them to the standard error that it shares with its agent.

**Fix.** It logs each whole line as one JSON object, with the VM's name.

**Test.** The script of this name.
