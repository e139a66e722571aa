# A large store could not be backed up

With the journals of 70,000 VMs in the store, `baton cluster backup` never ended, and said that the store did not answer.

It listed the keys a page at a time, at one revision. etcd 3.4 walks the rest of its index for each page, so that took longer
than the 30 to 60 s of history that controllers keep, and the listing started again.

The command now has a member read through the leader, and then takes etcd's snapshot of that member's database, which no
compaction disturbs. It checks the snapshot, and replays it into the same file format as before. A stock etcd is still listed:
Baton does not compact it, and its other tenants' keys are not ours to copy. A restore into Baton's own store now writes up
to 4,000 keys at a time.

The script shows it. `tests/reproductions/full_size_backup.py` has the journals of 200,000 VMs, and a guest that writes. On a
busy machine the backup took 14 s, during which 2,308 writes were confirmed, and the restore took 95 s.

Cost: the backup's folder needs room for a copy of the store's database while the command runs.
