# A repeated `migration cancel VM` was told to use a new key

**How it showed.** A drain had started another migration of the VM, and the repeat exited with 2. Found by an independent test of the clients.

**Cause.** The command line looked up the VM's newest migration each time, so the repeat was another request.

**Fix.** `CancelMigration` and `UpdateMigration` take a VM's name, and the command line sends what was typed.

**Cost.** A controller of 0.2.0 does not know a VM's name there, as an independent test found. So controllers are upgraded before command lines.

**Test.** The script of this name.
