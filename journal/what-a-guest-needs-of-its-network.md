# What a guest needs of its host's network

## The problem

Baton knew a bridge only by its name, and looked at it once, as it made a tap. Four bugs followed.

| Bug | How it showed |
| --- | --- |
| A bridge that is made again has lost its taps | `recreated-bridge-leaves-its-guests-offline`: the guest was `running`, with no network and no note |
| A bridge with no address of its own takes a tap's, and changes it when that tap goes | `leaving-guest-takes-the-bridges-address`: the guest lost the host until its ARP entry expired |
| A guest moves onto a bridge with a smaller MTU | Only described. Its large frames are dropped, and nothing says so |
| QEMU offers UDP segmentation (USO) if the tap has it, which is from Linux 6.2 | On plain QEMU, a guest that had accepted it did not load on a destination without it |

## What was chosen

**Levels.** A host reports numbers that a running guest may come to depend on: each bridge's MTU, and whether its taps have USO. A guest moves only to a host where each
that it can use is at least as high. That is one comparison in `Requirements::met_by`, so the planner, dry runs and refusals agree. The two VM processes repeat it in the
handover, for a bridge that changes during the copy. A level that either host leaves out is not compared, so hosts of 0.3.0 are neither refused nor trusted wrongly as to
what they have. Levels travel in heartbeats, and the controller rewrites the host's record when they differ, since an operator who mends an MTU does not restart the agent.

A bridge that was gone first had an MTU of 0. An independent test then drained its guests onto a smaller MTU, since they seemed to need none. Whether a bridge exists is now a level of its own,
and the record keeps its last MTU until the agent restarts; after that the handover still compares the tap's. The same test found that a deleted tap was not reported.

At first a guest needed all that its present host had. That test showed a rollout put guests on the one host with a larger MTU, and then never empty it, where 0.3.0 had finished.
A guest now keeps what it needed when it arrived, until a level changes under it or it boots again. The record and the guest's process each remember that.

**A version of the guest's hardware**, in its spec. A destination's QEMU is launched from the record alone, before its source has said a word, so that is the one place where
"this guest has no USO" reaches every host. The controller sets it at creation, and only if the first host knows it.

**One address for all the taps of a bridge**, from a hash of the boot, the network namespace and the bridge's name. The bridge's lowest port address then never changes.

**A look at each tap once a second**, by the process that owns it, so it needs no agent. It is the same function that a destination polls before it accepts a guest.

## What was rejected

None of these was built; each fell to an argument.

| Option | Why not |
| --- | --- |
| Turn USO off for every QEMU | A guest that 0.3.0 booted on a new kernel could never move again |
| Levels alone, with no hardware version | In a fleet of two kernels every guest that booted on the newer one would be stuck there, for an offload that most never use |
| Ask QEMU which features the guest accepted | `x-query-virtio-status` is unstable, and the guest can accept more at its next reboot |
| Require equal MTUs | A fleet could not raise its MTU host by host |
| Compare only in the handover | A drain would copy the whole guest to each wrong host in turn, and a dry run would pass |
| Give the bridge a fixed address when the first tap joins | During `ifup` a tap can join before the uplink does. The host would then keep a tap's address on its uplink, and lose its DHCP lease |
| The same address for taps everywhere, as Xen has | Frames that a source sends again carry its tap's address, and would seem to the destination's bridge to be its own |
| Listen for netlink's news of links | Every guest's process would wake for every tap that is made on its host |
| Take back a tap that is on another bridge | An operator may have put it there, to isolate the guest. It is reported instead |

## What it costs

Baton does not tell a guest its MTU, so it cannot know whether the guest uses it. One whose own MTU is raised after it has moved to a larger bridge can still be moved back.
A look takes the kernel's lock on network devices, so there is none while the guest is paused or throttled.

The levels put the first maps into a VM's record. The planner compared records by their plain serialization, in which a map's order varies, so it rewrote the record of
a guest with two NICs about 90 times a second, and most of its moves failed. An independent test found it. The controller now compares stored records by `canonical_bytes`.
