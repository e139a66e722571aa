# A source could keep its destination's turn to pause

A source asked for a turn that might last a year. No other VM could then pause toward that destination.

The destination took the length of a turn from the source's request.

A turn now lasts no longer than the pause budget in the record, and a tick. Once the record's deadline has passed, the
attempt is given no new turn.

`tests/reproductions/security/source-keeps-the-turn-to-pause.py` shows it.

An honest source asks for just that, so it costs nothing. Until its deadline a liar can still queue again after each
turn.
