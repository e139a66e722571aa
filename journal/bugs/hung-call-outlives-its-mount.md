# A call that hung on a mount still hung once that was replaced

**How it showed.** It was a known limit of [the storage's folder](../storage-folder.md): eight such calls left the agent with no storage until it was restarted. One was enough to hold up its own VM.

**Cause.** A call had no time limit, for fear of piling up processes that no signal ends.

**Fix.** After 20 s its process is killed, and another makes the call. Every eight that will not die double that time.

**Cost.** A storage that takes over 20 s for every call no longer serves any.

**Tests.** `FolderStorageTest.ACallThatHangsIsMadeAgainByAnotherProcess`, and `test_a_mount_that_hangs_for_good_can_be_replaced_under_a_running_agent`.
