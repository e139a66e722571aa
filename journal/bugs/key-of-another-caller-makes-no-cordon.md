# Another operator's key was taken for a repeat

**How it showed.** Two operators cordoned a host with the same key, made from a ticket. The second was told that it had worked,
and had no cordon. A tester of the clients found it.

**Cause.** A receipt was compared by its call and its request. A cordon is its caller's, so that was not enough.

**Fix.** A call on cordons, or one that starts a drain, is refused if another caller has used its key.

**Test.** The script of this name.
