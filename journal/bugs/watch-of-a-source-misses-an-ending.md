# A watch of a host missed two more kinds of ending

**How it showed.** A queued migration followed its VM after a fence, and the watch's last word stayed `QUEUED`. And one that was
sent elsewhere was forgotten when the controller restarted. A tester of that fix found it.

**Cause.** [The first fix](watch-of-a-host-misses-an-ending.md) followed only a change of destination, and kept that in the
stream.

**Fix.** The migration's record keeps the hosts that it has named, and a filter matches those too.

**Test.** The script of this name, and `watch-misses-an-ending-after-a-restart`.

**Cost.** `migration list --host` also lists those that were once bound for the host.
