# Thousands of other locks delay a new agent (open)

**How it showed.** With 13,000 unrelated locks on the machine, one reading of `/proc/locks` took 3 s. Agents took 6 to 20 s to attach, and
no refusal was shown. A tester of the promises found it.

**Cause.** An agent that must [count every lock](local-user-keeps-a-changed-agent-out.md) read the list six times, and after a restore
nine. So did every later agent until the host rebooted.

**What is fixed.** Later agents no longer read it at all, and the first reads it six times: whether the list shows the agent's own lock is
now taken from the readings that it counted by.

**What is left, and why.** The list is all that shows a VM in another container, so that agent must wait for it, on whatever thread.
The kernel gives it out a page at a time, and skips lines when other locks are released, which is likeliest when there are many.
A VM that every reading misses can be started twice. Fewer readings would make that likelier, and a single one of 3 s would still break the
promise. A limit on the time would turn the delay into a refusal.

**Test.** The script of this name is expected to fail. With a second for each reading, a write waited 9.7 s before, and 6.5 s now.
It cannot tell, and so fails the run, if the agent reads the list more than six times or the next agent reads it at all.
