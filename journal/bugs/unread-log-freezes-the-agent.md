# An unread log froze the agent

Whatever collected the log stopped reading. A stranger's connections then caused warnings, and the agent hung until the
log was read.

Warnings and errors were written on the caller's thread. So were gRPC's and Protobuf's own complaints, and all of a
controller's lines.

An agent writes every line on another thread, and so does a controller unless its log is a plain file. The two
libraries' complaints go the same way. A program waits up to 2 s for that thread before it exits.

`tests/reproductions/security/unread-log-freezes-the-agent.py` shows it.

If 2,048 lines are waiting, the oldest is dropped, even if it is a warning. A program that is killed can lose its last
lines.
