# One compressed call took a controller to 2.7 GB

A revoked viewer sent 2 MB that inflated to 2 GiB. No guest's write was confirmed while the controller inflated them.

gRPC inflates a message whole before its limit on size applies, and before Baton saw the caller.

Neither a controller nor any of Baton's gRPC clients inflates anything now. A controller also checks the caller before
it asks for a call's message.

`tests/reproductions/security/revoked-viewer-inflates-a-message.py` shows it.

A client that compresses its requests is answered `UNIMPLEMENTED`. None of Baton's does.
