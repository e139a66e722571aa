# One heartbeat could cost a controller hundreds of megabytes

A host sent one heartbeat of 4 MiB, made of reports that were nearly empty. The controller's memory rose by 220 MiB.

Only the size on the wire was checked before parsing. Elements were counted afterwards.

Each message from a host or a client is now walked beside its schema first, and is refused if parsing it would take more
than 32 times the limit on its size.

`tests/reproductions/security/host-makes-a-controller-parse-too-much.py` shows it.

A message of more than 1 KiB is read twice.
