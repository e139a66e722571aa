# A path that dropped large packets stalled a migration until its deadline

**How it showed.** Handshakes and pings got through, and no state did. The advice was to allow a longer deadline, beside
an idle third host.

**Cause.** That of [one-connection-goes-dark](one-connection-goes-dark.md): the first link was never left.

**Fix.** The same. Each link now fails after 4 s, and after four that carry nothing the source gives that destination
up, and says why.

**Tests.** `path-drops-large-packets.py`.
