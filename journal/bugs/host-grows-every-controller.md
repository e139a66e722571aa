# A host could make every controller grow for ever

A host registered again and again, each time with other device models. Every controller grew, and stayed so once the
host was revoked.

Placement's index kept an entry for each offer, and for each rack, that it had ever seen.

An offer is dropped from the index with its last host, and so is a rack that its last host has left.

`tests/reproductions/security/host-grows-every-controller.py` shows it.

What was measured of a rack is forgotten when its last host moves to another.
