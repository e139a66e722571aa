# A controller without the store answered from its old mirror

The only controller lost its path to the store, and a second was started. Through that, a host was given a VM. The first
still called the host safe to reboot.

Without the store, a read was answered if every known colleague vouched that it had shown nothing newer. A controller
cannot know of a colleague that started after the cut.

Vouching is gone: only the store confirms a mirror. The web page's summary waits for that as any read does. After 4 s
without it, a controller fails its health check and leaves the fleet out of its metrics. That the store is empty, or
another cluster's, is said only within 3 s of reading it.

The reproduction of this name shows it, and so does
`ALoneControllerWithoutItsStoreAnswersNoReadAndKeepsNoWatchAndNoHost`.

While the store is down nothing can be read, and the alerts about the fleet are silent; `BatonStoreUnavailable` fires. A
read during an election waits for it. Gossip has lost the field by which controllers vouched.
