# Hosts that keep attaching hide a dead one (open)

**How it shows.** While other hosts attach without a break, a dead one is still shown as up, for up to three minutes at 40,000 hosts. Noted in [the work on fencing](../power-fencing.md).

**Cause.** While a crowd is arriving, a missing host may only be waiting for its handshake, so `Reachability` excuses it for as long as all of the controller's hosts could take.

**Considered, and not built.** To count only arrivals that went missing no later than this host did. But a sound host can also lose its place to a crowd that came after it
(`AHostThatLostItsPlaceInACrowdOfNewOnes…`), and a connection has no name until its handshake is over. A fix needs the handshake limiter to say whether it still holds anybody back, and
a trial with tens of thousands of hosts.

**Test.** `DrainTest.ADeadHostIsMissedAsSoonWhileOthersKeepAttaching` is expected to fail. It also checks that the delay is bounded.
