# Reflection and gossip were served before the caller was checked

A revoked viewer made a controller start 2,000 threads with streams of reflection, and use 400 MiB with one `Tell`.

gRPC's own services of reflection and health never asked who called. `Tell` was parsed before the role was looked at.

Every call on the port, even one to an unknown service, now begins with the check of its caller, before its message is
read. The controller serves health and reflection itself, with no threads, and counts them against the caller's account.

`tests/reproductions/security/revoked-viewer-passes-no-doorkeeper.py` shows it, and
`tests/security/test_every_connection.py` tries every call.

A host's certificate can no longer ask for health or reflection.
