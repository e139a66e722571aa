# A restore brought revoked certificates back

An operator's certificate was revoked after the last backup. Once that backup was restored, its thief could change the
cluster again.

Revocations were only records in the store. Hosts kept those of hosts and controllers, and replaced them with the
restored list.

Controllers now sign the whole list with each position of the store that they give a host. A host that shows a position
from an earlier generation is not welcomed until the revocations that the store lacks have been made again. Lifting one
leaves a mark in the store, so that no old list brings it back.

`tests/reproductions/security/restore-brings-a-revoked-certificate-back.py` shows it.

`StorePosition` has a new field, of up to 130 bytes for each revocation, and each lifted one leaves a small key. While
any revocation exists, a controller of an older version cannot verify a position. The certificate works from the restore
until the first host attaches. One that was lifted after the backup may have to be lifted again.

The script failed once: the thief got in just before the revocation was made again. It had waited only until no host was awaited, which
need not mean that a host with the revocation has attached. That gap is the open bug `revoked-certificate-works-until-a-host-attaches`,
which has its own script. This one now waits for such a host.
