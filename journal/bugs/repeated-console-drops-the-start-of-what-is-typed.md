# A repeated console dropped the start of what was typed

**How it showed.** An independent test of the clients repeated `vm console` with the flags that its error advised. The guest ran `rm /ledger` out of `test -e /backup-done && rm /ledger`.

**Cause.** The idempotency key was the session's id. The guest's process remembers how many bytes each session has typed, and took the new command's first bytes for repeats.

**Fix.** The command sends no key, so the controller draws one, and its error advises none. In the API a key could also come round again, once its receipt had expired or a restore had lost it.
So a session that is opened with a caller's key has the receipt's time in its id.

To add that time only on the way to the guest would have typed a byte twice, whenever a call was repeated between an old controller and a new one.

**Cost.** A controller of the last release refuses such an id, so during an upgrade a client with a key of its own may have to open its console again. A retried opening is in the audit trail twice.

**Test.** The script of this name, `test_commands_that_have_one_key…`, and `ConsoleTest.AKeyNamesOneSession…`.
