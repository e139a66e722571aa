# A host could forget its proof of a rollback

This was found by reading. `.store-position` was overwritten in place and then cut to length, and never synced.

A kill between the two steps left a file that did not parse, and a power cut could leave an empty one. The host then had
nothing with which to show a rollback.

The file is now replaced whole, by a rename. A second copy is synced within about a second, and is read if the first is
unusable. Each has a thread of its own, so the agent never waits for the disk.

`tests/host/daemon/position_file_test.cc` shows it.

A host has one more file and one more thread, and syncs that file and its directory at most once a second.
