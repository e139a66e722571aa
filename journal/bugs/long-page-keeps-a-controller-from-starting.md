# On a slow link to the store, a restarted controller never served again

**How it showed.** The store had 10,000 receipts, and the link to it carried 10 Mbit/s. A controller that ran was well, but after a restart it
made a new connection every 1.7 s, and answered nothing. A tester of outages found it.

**Cause.** The answer to its probe waited behind the first page of its listing for over 1.5 s. So it changed to a new connection, and asked for the same page again.

**Fix.** If the route changes when a page has been awaited for over a second, the next listing's pages have half as many keys, down to 156.
They have 10,000 again once a listing has ended.

**Test.** The script of this name.

**Cost.** On such a link each halving takes another try. A listing that loses its member to a hang starts again with twice as many pages, and etcd walks its index for each.
