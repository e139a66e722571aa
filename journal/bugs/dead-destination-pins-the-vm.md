# A dead destination pinned the VM

**How it showed.** A destination went away in precopy. Until it returned or was fenced, the VM could not be moved or
deleted, nor its healthy host drained.

**Cause.** A migration is reported as failed only once both hosts are clean, and the VM's record named it until then.

**Fix.** Once only absent destinations are left to clean up, the migration releases its VM. It stays `CLEANING_UP`, and
fails when they are clean or fenced. Their copies never ran, and no attempt is opened to them meanwhile. A VM that is
deleted then frees its slot, and keeps its name until the migration has failed.

**Tests.** `dead-destination-pins-the-vm.py`; `MigrationTest.ItReleasesItsVmWhileItWaitsForADestinationThatIsAway`.

**Cost.** A VM can have a migration that is `CLEANING_UP` beside a later one. Only the later can move it.
