# The count of hosts that are up was too low, or wrapped round

**How it showed.** After fenced voters with VMs were removed, `baton_hosts{state="up"}` was 1.8e19. A tester of the clients
found it.

**Cause.** Such a host was taken off twice: as removed, and as fenced.

**Fix.** It counts as a fenced host until its VMs have gone.

**Test.** The script of this name.
