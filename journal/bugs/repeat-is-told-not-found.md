# A repeat of a call that had moved a VM was told that nothing was found

An hour after a migration had ended, `baton migrate` with the same key exited with 3, as if nothing had been done.

Receipts are kept for a day and finished migrations for an hour, and the answer to a repeat was looked up among the
migrations.

Once the record has gone, the answer is made from the receipt: the name, and the new state `EXPIRED`. The same goes for
drains.

The script of this name shows it, and so does `LateRequestTest.ARepeatIsAnsweredAfterItsMigrationHasExpired`.

The API has one more state. How the migration ended is no longer known, so a command that would wait for it says so and
exits with 1.
