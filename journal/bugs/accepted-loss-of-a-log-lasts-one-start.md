# An accepted loss of a log's end passed for damage at the next start

**How it showed.** A store of one served once the loss was accepted, and stayed down after its next ordinary restart. A review of
[the earlier fix](accepted-loss-of-a-log-takes-no-write.md) found it, and foresaw that a joiner would stay out of such a store.

**Cause.** The database keeps writes that no entry of the log has made. The check of one against the other found that, and a joiner that
replayed the log lacked them.

**Fix.** The founder adds 12,000 empty entries to the log, and has the database claim the first. etcd then takes a snapshot, and sends joiners
the database. The check goes no further back than the last accepted loss.

**Test.** The script of this name, and `accepted-loss-of-every-log-never-starts` for the joiners.

**Cost.** For a minute after an accepted loss, the writes from before it are not checked against the log.
