# Hosts stayed with a controller that could not reach the restored store

After a restore, one controller could not reach the new store. Its hosts stayed with it, and their guests confirmed no
write.

It sent hosts away only to a colleague that it knew to be well. A restore drops the member keys, so the other controller
no longer gossiped to it.

A controller that is out of touch with the store for 4 s hangs up on its hosts, whether or not it knows of another. In a
large fleet it waits up to 8 s more, since it may only be busy.

The reproduction of this name shows it, and so does
`ALoneControllerWithoutItsStoreAnswersNoReadAndKeepsNoWatchAndNoHost`.

After an outage of the whole store that lasts longer than that, every host must attach again, as after a restart of all
controllers.
