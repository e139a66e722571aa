# Any local account could keep an agent from restarting

An unprivileged account took a read lock on `/proc/self/ns/user`. The next agent took that for a VM that it had lost,
and refused to run.

The locks that show a host's processes to be alive are on files that anybody may open, and the kernel does not say whose
a lock is.

A host's record now keeps the user and the namespaces that all its agents in this boot have had. An agent with the same
can see every process that may be the host's in `/proc`, so it ignores locks that no process of its own user holds. Any
other agent counts every lock as before, since running a VM twice is worse.

`tests/reproductions/security/local-user-keeps-the-agent-out.py` shows it.

`Machine` has a new field. An agent that finds unknown locks reads `/proc`. Some agents
[can still be kept out](local-user-keeps-a-changed-agent-out.md) this way.
