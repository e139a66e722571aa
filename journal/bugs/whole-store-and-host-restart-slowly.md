# Open: a VM can take over 3 s to answer if its host and the whole store restart together

**How it shows.** The check of the promises found it, in seed 370500: 3.8 s, of which the store took 2.8.

**Cause.** A VM starts only once the store has raised its epoch. When every member has stopped, one checks its database and founds the
store again, and clients are let in only once a second has copied it. With a tiny store that took 0.6 s and 0.25 s, and the VM answered
after 1.0 s; with five members, after 1.5 s. With 200 MiB in the store it answered after 3.8 s. Why the seed's store was slow is not known.

**Not fixed.** Seed 960004 failed likewise, with 3.4 s. There 0.7 s went to an agent that waited to ask again for a start, which had been held
until a majority was heard (`kRequestAgain`). Asking sooner would save most of that, but not the store's time. No change was tried. The members could instead
restart from their own disks, but the founding is what keeps an old disk from voting. The VM could start without the store, but its
host may have been fenced meanwhile. Either would trade a right answer for time.
A sound way would be for members whose logs agree to keep their disks once every member has answered. That needs a second way to start the store, and has not been built.

**Tests.** The script of this name, which is expected to fail. Its network needs 4 s for the copy, so the bug shows on any machine: the VM
answered after 8.9 to 10.1 s in five runs.
