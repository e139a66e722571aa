# A revoked certificate was sent a VM's memory

A thief let a link's control connection through to the real host, and answered its channels with a revoked certificate.
The source sent him the guest's memory.

The end that dialled looked for a revocation only on the control connection, and only at its Welcome. Hosts and
controllers likewise sent their first message to a controller before they looked.

Every connection that is dialled now has its peer's role, expiry and revocation checked as the handshake ends, before a
byte is sent. Each channel's certificate is then checked every second, as the control connection's was.

`tests/reproductions/security/revoked-certificate-is-sent-a-vm.py` shows it, and
`tests/security/test_every_connection.py` tries each kind of connection.

It costs the parsing of one more certificate for each channel, about 0.1 ms.
