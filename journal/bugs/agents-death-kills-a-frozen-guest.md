# An agent's death killed a guest whose QEMU was stopped

**How it showed.** QEMU had SIGSTOP, and its agent restarted. The guest lost its memory. Found by an independent check of clients' requests.

**Cause.** The agent's exit orphans each VM's process group, and the kernel sends SIGHUP to one with a stopped member. `baton-qemu` ignores it, but QEMU installs a handler, and exits.

**Fix.** QEMU starts with SIGHUP blocked. A session for each VM would do too, but a local cluster finds a host's processes by their session.
The other processes that outlive their parents already ignore or block it: simulated VMs, `baton-disk`, `baton-beat` and a rollout's watchdogs.

**Test.** The script of this name.

**What is left.** A QEMU that 0.2.0 started is at risk once, as the agent that started it exits. No newer program has any part in that.
`upgrade-kills-a-frozen-guest` shows it, and is expected to fail.

**Since 0.4.0** the older program is [refused](../retiring-old-programs.md), and the tests that ran it are gone.
