# A host's part of a drain's cap was out of step with the drain

Found by an independent test of the core, in plain use.

**How it showed.** For 5 s after a capped drain was cancelled, its host was still held to the cap. And the host of a paused, capped drain that was drained again had no cap for up to 250 ms.

**Cause.** A controller took the planner's last word on a host's part for the whole truth. Nothing withdraws a part, and the planner gives none for a drain that has nothing for the host to send.

**Fix.** The part is checked against the drains that the host serves. With no capped one it is void. With a capped one that it does not honour, the host gets an equal part.

**A regression.** An independent test found that a host which was making room lost the cap once it was cordoned, since it then counts as serving no drain. Such a host now keeps its part.

**Tests.** `cordoned-room-maker-escapes-a-drains-cap`, `cancelled-drains-cap-lingers`, and `paused-drains-cap-is-ignored`, which showed its bug in about half of its runs.
