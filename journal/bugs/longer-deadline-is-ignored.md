# A confirmed longer deadline was ignored

An operator extended a deadline in time, while the source's stream to its controller was stalled. The source gave up at
the old deadline, and the migration failed for good.

An attempt's outcome says whether another could help, and the controller believed that although it had been judged by
old settings.

The migration now records the attempt during which an operator allowed more time, a longer pause or a harder throttle.
If that attempt ends as stalled, late or over its pause budget, another follows. We did not have the source say which
settings it used, since its verdict may reach the store by way of a legacy destination, which would drop that.

The script of this name shows it, and so does `LateRequestTest.AnAttemptThatMayHaveEndedByTheOldDeadline...`.

If the source did know the new settings, the migration makes one attempt in vain before it fails, within its deadline.
