# A storage's backup from 0.3.0 gets another id

**How it showed.** It was restored after the upgrade, and booted no guest. The note named a section that no page has. Found by an independent test of storages.

**Cause.** An agent gave a random id to any folder that had none.

**Fix.** A folder that has no id, but that hosts have used, gets the id in the host's record. A new folder still gets its own.

**Test.** The script of this name, and `AUsedFolderWithNoIdGetsTheRecordedOneAndANewFolderDoesNot`.
