# The repeat of a rack's fence hit later runs

**How it showed.** `host fence --rack` got no answer, and said how to repeat it safely. The rack booted, an agent stalled, and the repeat fenced its new run, so a VM ran twice. Found by an independent test of the clients.

**Cause.** The advice had only the key. Each invocation read the runs anew.

**Fix.** The advice has one etag for all the runs that were read, and a repeat is refused if they have changed. It is then refused even if the first try had arrived.

**Test.** The script of this name.
