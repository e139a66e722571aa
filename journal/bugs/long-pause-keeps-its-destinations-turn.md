# A slow device kept its destination's turn from an easy VM

**How it showed.** One VM's device took 10 s to stop, as its operator had allowed. Another VM, bound for the same host, missed
its deadline on an idle link. A tester of the fixes to pauses found it.

**Cause.** A pause counted against the link from its turn to its end, though it sent nothing for most of that time.

**Fix.** After a second, it no longer holds back a pause whose budget is at least eight times its own transfer. The same goes
for a source's link.

**Test.** The script of this name, and `PauseTurns.LetOthersPassALongPauseWithLittleToSend`.

With more final state it was [still not passed](long-pause-with-more-state-keeps-the-turn.md).
