# An agent that was short of descriptors exited

An agent near its limit on descriptors opened further channels for a fast migration, and exited. Its guests' writes were
no longer confirmed.

A channel's worker opens descriptors and starts a thread when it is first needed, and nothing caught the failure of
either.

A worker now opens all that it needs as it is made. If it cannot, the channel stays on the agent's thread, and the next
one tries again.

`tests/reproductions/outages/agent-dies-short-of-descriptors.py` shows it.

Such a channel is slower than it would be on a worker.
