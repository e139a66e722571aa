# Thousands of other locks delay a new agent

**How it showed.** With 13,000 unrelated locks on the machine, one reading of `/proc/locks` took 3 s. Agents took 6 to 20 s to attach, and
no refusal was shown. A tester of the promises found it.

**Cause.** An agent that must [count every lock](local-user-keeps-a-changed-agent-out.md) read the list six times, and after a restore
nine. So did every later agent until the host rebooted.

**Fix.** An agent that knows the host's users does not read the list, and after a restore it learns them from the shared storage.

**What is left.** An agent that must still count every lock reads it six times. The kernel skips lines when other locks are released, and a VM that
every reading misses could be started twice.

**Test.** The script of this name.
