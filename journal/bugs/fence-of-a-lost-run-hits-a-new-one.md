# A run's number was given out twice

One backup was restored twice, and a host that came back with an empty disk got the number of a run that the store had
lost. A true fence of the lost run then hit the live one, and a VM ran twice.

Numbers skipped a million for each generation that the store knew of, so two restores of one backup skipped alike. A
rollback that nobody had noticed skipped nothing.

Whatever the store has lost, a timeline has begun since. So a host's first run in each timeline now takes a random step
of up to a billion. That goes for a new cluster too, which may be an old one on an empty store. We did not give runs a separate random id, since
records, hosts and scripts all compare the number, and it still rises.

The script of this name shows it, and `LateRequestTest.ARunThatTheStoreLostUnnoticed...` does for a rollback within a
generation.

Numbers are long, and nobody can predict the next. Two histories give out the same one with a chance of about one in a
billion.
