# Open: a restarted agent that holds VMs never attaches if a call takes over 2 s

**How it shows.** The first name server is dead, or the round trip to the controllers is 0.9 s or more. The host stays unreachable while
that lasts, so its guests' writes are not confirmed. Nothing is lost. A tester of the fix below found it.

**Cause.** [A fix](silent-controller-holds-a-restarted-new-host.md) has such an agent give up every call after 2 s. By reading, an agent that
has a run always did, but a restart used to cure that.

**Not fixed.** The fix stays, since the bug that it ended ran a VM twice. A rare longer call was weighed, and not built: whenever it went to a silent
controller just after a restore, that bug would be back. The sound way is to count the 2 s anew once the name is resolved and once TLS is up.
The agent's connection reports neither, and there was no time left to change it. Giving `--controllers` as addresses avoids the first trigger.

**Tests.** The script of this name and `dead-name-server-keeps-a-restarted-agent-out`, which are expected to fail.
