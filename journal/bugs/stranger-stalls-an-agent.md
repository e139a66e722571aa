# A stranger's handshakes stretched pauses

With no certificate, 500 handshakes at once kept arriving VMs paused for over a second.

The agent answered them on its main thread, and let the stranger choose the dearest key exchange.

Connections are now accepted on a thread of their own, and reach the agent only once they have shown a host's
certificate and said Hello. The key exchange must be X25519 or P-256.

`tests/reproductions/security/stranger-stalls-an-agent.py` shows it, and so does
`Strangers.HaveTheirHandshakesWithoutTheAgentsThread`.

Each agent has one more thread and three more descriptors. A flood can still delay a new link.
