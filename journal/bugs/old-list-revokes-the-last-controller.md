# An old list made the last controller revoke itself

A controller's revocation was made and lifted after a backup. Once the store was restored, a host that had been away
showed the list from in between, and the only controller revoked itself. Hosts then refuse it, and cannot hear of a lift.

An operator's call may not revoke the controller that answers it. The revocations that hosts bring back had no such rule.

Now a controller never makes one again that covers its own certificate, and makes none while it is itself revoked.

`tests/reproductions/security/old-list-revokes-the-last-controller.py` shows it.

A host that holds such a list cannot attach to a revoked controller. If every host with the list attaches to the
controller that it names, having lost its `.revoked` in a reboot, that one revocation is not made again.
