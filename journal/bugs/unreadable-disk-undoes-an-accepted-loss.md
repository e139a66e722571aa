# A disk that was unreadable during an accepted loss helped to undo it

**How it showed.** It later met one old disk, and the two outvoted the store in use. A tester of the store's later fixes found
it.

**Cause.** [Terms were recorded as replaced](abandoned-store-outranks-one-that-never-stopped.md) only beside a disk that showed
a log.

**Fix.** So does a disk with no log that is unfit, or has the store's id. The terms of the logs are recorded even on a second try.

**Test.** The script of this name.
