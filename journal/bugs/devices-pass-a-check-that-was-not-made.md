# A repeated `fencing devices` passed a check that it had not made

**How it showed.** The command exited with 0 though the controller now lacked the fence agent. Found by an independent test of the runbook.

**Cause.** A method that was given again kept its old verdict.

**Fix.** It is checked again at once, and shown as unchecked until then. It stays in use meanwhile.

**Test.** The script of this name.
