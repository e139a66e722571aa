# A destination whose mount had failed kept a VM from moving anywhere

**How it showed.** A migration to such a host was cancelled, and stayed `CLEANING_UP` with its VM. A drain of the sound source moved nothing.
An independent test of the core found it.

**Cause.** The planner freed the VM only if the destination was unreachable. This one was up, and waited to write its copy's end.

**Fix.** A second after a migration has begun to clean up, it frees its VM if only destinations are left, whatever holds them up. Their copies never
ran. The report of failure still waits for them.

**Tests.** The script of this name, and `MigrationTest.ItReleasesItsVmWhileItWaitsForADestinationThatIsUpAndCannotCleanUp`.
