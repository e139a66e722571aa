# A host that answered its peers was cut while another was silent too

**How it showed.** An independent test of the core took a host's controller and storage away while a second host hung. The first still answered
[its peers' dials](host-without-controllers-and-storage-is-cut.md), but its power was cut.

**Cause.** A question only makes a witness dial, and it reports the link at the next question about that host. But witnesses change with every question, about
any host. With two silent hosts asked about in turn, no witness was asked twice about the same one.

**Fix.** A controller remembers whom it has had dial each host, and repeats every question about that host to them for 3.5 s.

**Cost.** The beat of a host that is being dialled is read up to five times a second for each controller, where it was twice. No fence waits longer.

**A second form**, from reading: a host is not dialled during a partition, or while it holds up no VM, so it could be cut just after either ended, before a dial had answered.
A cut now waits for a reading that was asked for after 3.5 s of dialling. `Evidence.AHostThatAnswersItsPeers…` shows that. Other cuts wait no longer, since a beat takes 5 s to count as stopped.

**Test.** The script of this name.
