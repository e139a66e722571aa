# One host could flood another's agent

A host with no migration to an agent opened 40 connections to it, and sent headers of a million empty elements. The
agent used 1.9 GB, and stalled for seconds.

Such a header takes 64 MiB once parsed. It was parsed before anyone asked whose it was, and as often as the peer liked.

A header is now weighed against its schema before it is parsed, and may take about 2 MiB; on channels 2 and up, which
carry only chunks, it may be 256 KiB long. Frames that belong to no admitted attempt are charged to a budget for their
peer, over all its links; one that overspends is read more slowly. A connection yields its thread after 300 frames.

`tests/reproductions/security/host-floods-anothers-agent.py` shows it, as do
`Frame.IsRefusedIfItsHeaderWouldBeHugeOnceParsed` and `PeerBudget.*`.

Pings, offers and probes from one peer are held to 20,000 a second. Each frame costs one more look-up.
