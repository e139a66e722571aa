# A watch stayed open on a controller without the store

A controller lost the store. It refused reads, but `baton migration watch` stayed with it and missed every ending.

A watch was checked against the store only when it began.

A controller's mirror is confirmed whenever it reaches the revision of one of the store's answers. After 4 s without
that, it ends its watches with `UNAVAILABLE`, and the command goes to another controller.

The reproduction of this name shows it, and so does
`ALoneControllerWithoutItsStoreAnswersNoReadAndKeepsNoWatchAndNoHost`.

An outage of the whole store ends every watch, and the command gives up if that outlasts its patience.
