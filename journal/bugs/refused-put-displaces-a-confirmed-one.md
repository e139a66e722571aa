# A refused put took the place of a confirmed one after a power cut

**How it showed.** A conditional put was refused during a quota alarm. The alarm was cleared, a rival put was confirmed, and the
power failed within 100 ms. The store came back with the refused value. A review of that outage's first fix found it.

**Cause.** As in [the outage](refused-put-is-replayed-after-a-power-cut.md), the founder replayed the refused put with no alarm.
The confirmed one's condition then failed.

**Fix.** If the log shows an alarm in force at the entry that the database claims, and the database lacks it, it must have taken
in the entry that ended the alarm. The founder has it claim that entry. This needs the alarm's beginning to be in the log. A
clearing alone proves nothing, since it may be a second one, and to skip up to that could lose writes. So after an alarm that
has outlasted the log, or an accepted loss, the bug is still possible.

**Test.** The script of this name, and `refused-put-displaces-a-confirmed-one-in-a-store-of-one`. The `ForgottenAlarmTest`s use made-up logs.

**What is left (open).** `APutThatItRefusedIsSkippedThoughItBeganBeforeTheLog` is expected to fail. It shows that the put is not skipped; the loss
itself has been seen on real processes only with the alarm's beginning in the log. `APutBetweenTwoClearingsOfItIsNotSkipped` ends with the same
database and the same entries, but there the put was confirmed. So no rule that reads only the alarm's entries and the database passes both.
Two other ways were weighed, and not built. Each narrows the case, and neither ends it:

- A member lists the alarms before it clears one, and that is an entry too. But the log can begin between the two.
- A member could raise the alarm again and write something, just before it clears it. The log can begin between those too.

**Later.** What was left open here was ended by [a rule](../the-supervisor-does-all-upkeep.md).
