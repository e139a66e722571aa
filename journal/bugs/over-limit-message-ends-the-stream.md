# A host's own message that is over a bound ends its stream (open)

One report with a name of 2,000 bytes ended the sender's stream with `INVALID_ARGUMENT`.

A controller refuses such a message whole, and may not have parsed it, so it cannot tell which request to fail.

No fix was built. To drop it silently would leave a write unanswered, and the host would not learn why. What peers send
is cut to size before it is passed on, so no way is known to make an honest agent send one.

`tests/reproductions/security/over-limit-message-ends-the-stream.py` shows it, and is expected to fail.
