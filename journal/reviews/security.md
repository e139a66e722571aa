# An independent review of the security fixes

## What broke, and is fixed

- [After a restore, an agent overlooked VMs of another user](../bugs/restore-hides-another-users-vms.md), and a VM ran twice.
- [The search of `/proc` could miss a process](../bugs/search-for-lock-holders-misses-one.md), in three ways.
- [A garbled message escaped the bound on parsing](../bugs/garbled-message-escapes-its-measure.md).
- [An old list made the last controller revoke itself](../bugs/old-list-revokes-the-last-controller.md).
- [A revoked certificate could hold any number of idle connections](../bugs/revoked-viewer-holds-idle-connections.md).

## What broke, and is open

- [A host that was away through a renewal cannot prove a rollback](../bugs/expired-signer-proves-no-rollback.md).
- [A revoked certificate works from a restore until a host attaches](../bugs/revoked-certificate-works-until-a-host-attaches.md).
- [A host can bring back a revocation that was lifted after the backup](../bugs/old-list-locks-the-operators-out.md).
- [Any account can keep an agent out, if the host's agents have differed](../bugs/local-user-keeps-a-changed-agent-out.md).
- [A host's own message that is over a bound ends its stream](../bugs/over-limit-message-ends-the-stream.md).

## What held

A source with an admitted attempt sent 140 MiB of requests for a turn in 20 s. The destination's agent grew by 4 MiB,
its guest's writes waited 0.3 s at most, and another host's migration to it completed
(`admitted-source-floods-its-destination`). Other kinds of frame, and a flood from a destination, were not tried. No budget
applies to those either.

The threat table was tried on real processes through the tests that it names, and by the scripts above. No new attack
was written for the rows on posing, on another's attempt or journal, on etcd, on the web page or on file modes.

The doorway's thread, the resolver's and the log's were read, and not run under a sanitizer. What they share is constant,
atomic, or behind a lock, and each log writer starts before any other thread.

## Tests

`test_every_connection.py` lacked the command line's connection to the store, which is added. It still does not cover a
member of the store that dials another, or a revoked certificate shown to anything that dials the store.
`member_security_test.cc` tries the members' own ports with a wrong role and a revoked certificate.

The reproductions of security bugs keep their triggers and verdicts. In `tests/security` and the incidents on hosts that
lie or are taken over, the changes follow the new run numbers and fences, and are as strict as before.
