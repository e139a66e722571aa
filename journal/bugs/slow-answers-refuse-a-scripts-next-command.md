# Slow answers have a script's next command refused

**How it shows.** On a link that is slow only on the way back, a command is refused because of the one before it. Nothing is
lost, and a repeat works. A review of the fix found it.

**Cause.** [That fix](slow-delete-ends-the-adopted-copy.md) takes half of a round trip for the way out, and so can look back too
far.

**Not fixed.** No client can tell how a round trip divides. The fix stays, since the bug that it ended lost data.

It has since become [a stated limit](../saying-no.md).
