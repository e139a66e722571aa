# A packet that the source's own queue refused cost a pause 200 ms

**How it showed.** With queues of 2 ms, a quarter of all pauses overran. A guest that lost four had spent its allowance, and its
VM was refused. One host that moved one VM at a time over an idle network did no better: each pause took either 33 ms or too long.

**Cause.** Nothing was retransmitted, but the source's own queue counted drops. Linux does not treat such a packet as sent. It
tries again at the next acknowledgment, or after 200 ms if the connection has nothing in flight, whatever its retransmission
timeout. A pause writes to several idle channels at once, so the first fills the queue and the others wait.

**Fix.** While a link sends chunks, any of its connections that holds unsent bytes is pushed every 10 ms
(`TcpPeers::push_busy_links`). Shorter retransmission timeouts were tried first, and left these stalls as they were.

**Tests.** The script of this name. That one host lost 8 pauses of 20 before, and none of 12 after.

**Cost.** A host that is sending wakes up to 100 more times a second, for a system call or two on each connection in use.
