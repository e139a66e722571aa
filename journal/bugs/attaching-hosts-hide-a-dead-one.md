# Hosts that keep attaching hide a dead one

**How it shows.** While other hosts attach without a break, a dead one is still shown as up, for up to three minutes at 40,000 hosts. Noted in [the work on fencing](../power-fencing.md).

**Cause.** While a crowd is arriving, a missing host may only be waiting for its handshake, so `Reachability` excuses it for as long as all of the controller's hosts could take.

**Fix.** An arrival excuses only the hosts that were missed with it or after it. That rule was once rejected, since a sound host can also lose its place to a crowd that
came after it, and a connection has no name until its handshake is over. So two things still excuse every host: the handshake limiter's own word that a caller has waited 200 ms, and
hosts that join for the first time, of which there are only so many.

**Not tried** with tens of thousands of hosts. Where hosts are missed within a heartbeat's silence of each other, they count as one crowd.

**Tests.** `DrainTest.ADeadHostIsMissedAsSoonWhileOthersKeepAttaching`, `AHostIsNotMissedWhileCallersWait…` and `TurnstileTest.SaysWhenItHasHeldACallerBack`.
