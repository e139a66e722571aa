# Four tests assumed an order of events

Each had failed once on a busy machine. None failed again by itself, so each order was brought about by hand. In each, the product did what it should.

| Test | It assumed | It now | With the other order forced |
| --- | --- | --- | --- |
| `watch-of-a-host-misses-an-ending` | That the cordon comes within the migration's 4 s | Holds the copy back with the lowest cap until the migration has been turned away. Its deadline only has to allow for that cap | With the cordon 6 s late, the old one could not tell. The new one passes with it 6 s and 30 s late |
| The six scripts that make a mount read-only | That the agent has no file open for writing at that moment | Cover the mount with one that is read-only already | With a file open, the remount fails with EBUSY, and the cover works. The three open bugs still show, and so do two fixed ones on 0ce8a3db |
| `test_a_drain_of_that_host_says_why_it_waits…` | That no attempt is lost, since the next goes to another host | Leaves one destination, and also checks that the storage's fault is not laid at it | With the first arriving process killed, the old one failed 1 case of 3, and the new one none |
| `test_the_old_programs_backup_is_restored…` | That every host reports within 8 s of the restore, after which `vm recover` is refused | Waits for their reports, and then recovers once | With one agent stopped for 12 s, the old one fails and the new one passes |
