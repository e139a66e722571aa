# A revoked certificate could hold any number of idle connections

A revoked viewer opened 400 connections and made no call. All stayed open, where a caller may have 256.

A controller first sees a certificate at the connection's first call, and waited 60 s for that without counting.

Connections that have made no call in 15 s now count as one caller's, and only the newest 256 stay. So a certificate
buys little more than the 10 s that any stranger has for a handshake.

`tests/reproductions/security/revoked-viewer-holds-idle-connections.py` shows it.

A client that connects long before its first call may have to connect again. Younger connections are still limited only
by descriptors.
