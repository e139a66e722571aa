# A host that answered its peers was cut while another was silent too

**How it showed.** An independent test of the core took a host's controller and storage away while a second host hung. The first still answered
[its peers' dials](host-without-controllers-and-storage-is-cut.md), but its power was cut.

**Cause.** A question only makes a witness dial, and it reports the link at the next question about that host. But witnesses change with every question, about
any host. With two silent hosts asked about in turn, no witness was asked twice about the same one.

**Fix.** A controller remembers whom it has had dial each host, and repeats every question about that host to them for 3.5 s.

**Cost.** The beat of a host that is being dialled is read up to five times a second for each controller, where it was twice. No fence waits longer.

**Left.** The cut does not itself wait for a failed dial. A host is dialled only while it holds up a VM, so one that begins to do so after its wait is over
may be cut before a dial can answer. That is from reading the code, and has no test.

**Test.** The script of this name.
