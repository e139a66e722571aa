# Calls with no message escaped a viewer's limits

A viewer opened 96,000 calls and sent no message on them. The controller held 12 KiB for each, for as long as the viewer
liked.

gRPC passed a unary call on only once its message had come, and only then was it counted.

Each call is now served as a stream, so it is checked and counted when its headers arrive. A refused call lasts until
its caller reads the refusal, so connections are also ended once one caller has 20,000 calls open.

`tests/reproductions/security/viewer-opens-calls-and-sends-nothing.py` shows it.

Each call takes one more step inside gRPC. The message of a call that is refused unread counts toward the 64 MiB after
which its connection is ended.
