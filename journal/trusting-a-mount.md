# Trusting a mount

**The problem.** Independent tests on a kernel NFS server found that NFSv3 hides a guest's locks from other hosts, that `nocto` hid a new claim for 28 s,
and that `baton storage check` passed both. Under NFS's defaults a lookup of `IMAGE.owner` could be as old. And a fenced host's locks lasted for the server's lease, during which its guest
failed on one sound host after another.

## Caches are made harmless

NFS drops what it has cached of a folder when it sees that the folder has changed, and `statx` with `AT_STATX_FORCE_SYNC` has it ask. Baton now does that before it believes that a name is
absent, and before it reads a file that changes. So `nocto` and the default `lookupcache` need no refusal, which would have turned away most mounts. It does nothing for FUSE's cache of absent names.
The check finds that, and the destination's [read of the shared claim](which-storage.md) keeps it from costing a pause.

The check missed `nocto` because each host created a file in the folder just before it looked there. The marks are now in a folder that only their writer changes.
In the lab a guest then moved on `nocto`, and the check failed NFSv3 with both hosts' locks unseen.

## Locks cannot be

| Option for NFSv3 | Verdict |
| --- | --- |
| Ask with `F_OFD_SETLK`, which the server does refuse, before a guest boots | Not built. It keeps a second copy out, but a dead host's NFSv3 locks last until it reboots, so its guests would never restart |
| Agents hold a lock each, and look for their neighbours' | Not built. It needs a process that keeps the mount busy, and a second host |
| Refuse by the mount's type and options | Chosen. One host can tell, with no request to the server. The check tests real locks between two hosts, for filesystems that the list does not know |

A refusal only keeps VMs from coming. Refusing restarts or departures as well would have turned an upgrade into an outage, and left no way to empty the host.
If every host has such a mount and none is empty, there is still no destination, hence `--allow-unsafe-mount`. The lab uses it to reach the bugs of NFSv3.

## A dead host's locks

The agent now looks for QEMU's lock on each disk that the VM owns before it launches anything, and waits with that reason. Telling the failure by QEMU's message instead would have cost a
process and an epoch for each try. A first version waited before it claimed. But the claim is how a falsely fenced guest learns that it must end, which is what frees the lock.
