# A late call without an etag undid a newer change

**How it showed.** An uncordon that was held up on its way lifted a cordon that was made after it was sent. A review of
[the fix for late changes](late-change-undoes-a-newer-one.md) found it.

**Cause.** The API required an etag only of calls that destroy something. For the others, an empty one stood for any moment.

**Fix.** Every change needs its etag. A controller cannot tell how long a request has been on its way, so there is no safe meaning
for an empty one.

**Tests.** The script of this name, and `LateRequestTest.NoChangeIsMadeWithoutAnEtag`. The operators of the simulator, the runner, the
audit and the check of the promises now read an etag before each change, as the command line does, so they all try these rules.

**Cost.** A client of the API that sent no etag is refused until it is changed, and then makes one more read for each change.
