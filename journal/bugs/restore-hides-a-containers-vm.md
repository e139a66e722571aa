# A restore hid a VM that ran in a container

After a backup, a host rebooted into a container with user and time namespaces of its own, by the fence that Baton asks for. The store was
restored, and an agent started outside. It got in, and `vm recover` ran the VM twice. A review of
[the fix](container-takes-a-rebooted-hosts-name.md) found it. That fix relied on the store to know of the container, and the restore lost that too.

The cause of both is that an agent looked for locks only on the files that it locks itself. But `/proc/locks` lists every open file
description lock of the machine, in any namespace, and a host keeps its lock id from run to run. So an agent now looks there for its host's
bytes, on whatever file. It does so unless the store is known to be current and all the host's processes have had this agent's user
namespace. No fence is added: the agent gets in as soon as those processes have ended.

That also closes `container-hides-a-vm-from-another`, in which two containers of one boot each share a different file with an earlier
one. Both reproductions show it, and so does `AProcessIsCountedAlthoughItHasNoFileInCommonWithTheAgent`.

**Cost.** Such an agent takes some tens of milliseconds longer to register. One that is forbidden to read `/proc/locks` needs a fence.

**Limit.** A sandbox that shows an empty `/proc/locks`, or none, [needs a fence](sandbox-hides-a-containers-vm.md). The kernel gives the list out a page at a
time, and can skip a line while other locks are released, so each of the agent's two looks reads it three times.
