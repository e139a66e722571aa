# A controller that paused as it sent a new host back let a VM run twice

**How it showed.** Another controller of the three was silent too. The host's agent was so long in calling the third that its VM's name
was given out meanwhile. A review of [an earlier fix](two-silent-controllers-delay-a-new-host.md) found it.

**Cause.** The host is safe once its new agent has reached a sound controller, which writes its record. Before that it could lose:

| To | Before | Now |
| --- | --- | --- |
| The controller that was silent throughout | 2 s, and 2 s again, since the new agent had forgotten it | 2 s |
| The one that sent it back, and was then paused | 2 s | 2 s |
| Starting again | Up to 2 s, for its metrics server to stop | Under 0.1 s |
| Waits between calls | Up to 1 s | Up to 1 s |
| In all | 9 s, against a wait of 7 | 5 s, against a wait of nearly 8 |

A redirect could also send it to a controller just as that was paused, after which it tried the silent one again.

**Fix.** The new agent is told the order in which the old one would have called, and the old one does not wait for its metrics server.
In a store that was restored, a controller does not send home a host that has no record, or a fenced or removed one. The wait is 0.75 s longer.
An agent that was sent back also tries each controller once before it waits longer, which alone had not been enough.

**Tried.** A wait of 9 s would no longer end within one call. With a store that is away for 2 s in every 3, a new name would wait for about 46 s.

**What is left.** Any wait has an end, and a host that comes later counts as one that stays away. It can be later with three silent controllers; in a
fleet of over 500 hosts, where it waits longer for each; or if two are silent and it is the first to bring a lost revocation, since it must then call twice.

**Tests.** The script of this name, `Session.AfterStartingAgainCallsLastTheControllerThatItFoundSilent`,
`RestoreTest.AHostThatTheBackupLacksIsNotSentToAControllerThatHasJustBeenPaused` and `RestoreTest.NoNameIsGivenOutBeforeASlowHostHasHadTimeToRegister`.

**Cost.** In a store that was ever restored, new names and recoveries wait for up to 8 s after a controller starts.
