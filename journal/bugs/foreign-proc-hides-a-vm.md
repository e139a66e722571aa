# An agent with another namespace's /proc let a VM run twice

**How it showed.** An agent started in a new pid namespace, but kept the machine's `/proc`. The next one in that namespace had a
`/proc` of its own and another run directory. It ignored the running VM's lock, and started the VM again. A tester of that fix
found it.

**Cause.** [The renewed claim](local-user-keeps-a-changed-agent-out.md) checked each VM's user and user namespace, but not its
pid namespace.

**Fix.** It checks that too.

**Test.** The script of this name.
