# A command that waited for a controller undid a newer one

**How it showed.** `host undrain` was given over a link that was down. The host was drained again meanwhile, and called safe.
When the link returned, the command lifted the new cordon. So did one that was repeated as it had advised, and a `migrate` moved
a later VM of that name. A tester of the clients found it.

**Cause.** The command waited to read its etag, which was then as new as the link's return. The advice left the etag out.

**Fix.** The read says how long the command has waited, and is given an etag from before every call of that time. To refuse at
once instead would have failed ordinary commands during every takeover. The advice has the etag; a command that has read none
says that it sent nothing. A cancel or a new setting is refused if the migration was started after its etag.

**Test.** The script of this name; `LateRequestTest.AnEtagThatWasWaitedFor…` and `…ACancelFromBefore…`. The test of the advice
in `test_usage.py` demanded a key where nothing had been read, which is the unsafe advice. It is now two tests, one for each
case.

**Cost.** `GetRequest` has a new field. The wait was first timed partly by the wall clock, which was
[a bug of its own](clock-step-lets-a-waiting-command-undo-a-newer-one.md).
