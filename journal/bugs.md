# Bugs, and what found them

| What was wrong | What found it | The fix |
| --- | --- | --- |
| A controller whose mirror lagged, or that had just woken, took its colleagues for dead and skipped its read barrier: it said NOT_FOUND of a migration that another had confirmed | The simulator, 4 of its first 40 seeds | Every colleague must vouch, dead-looking or not, in gossip that echoes a stamp sent after the wait began |
| After a write of unknown outcome, a controller planned the call again, met its own migration in the mirror before the receipt, and refused a call that had taken effect | The simulator | After an unknown outcome it says UNAVAILABLE, never a refusal |
| A source that ran out of time while offering blamed a live destination with `peer_lost` | The simulator | The reason is `deadline` |
| A controller that had lost the store kept its hosts: the others took it for dead and stopped gossiping to it, so it knew of nowhere to send them | `ShardTest.AControllerThatCannotReachTheStore...` | Gossip goes to every member, live or not |
