# VLANs, Open vSwitch, queues and vhost

## The problem

A NIC was one queue on a plain Linux bridge, and hardly any fleet's guests are. Setting a VLAN is easy. The work is in never having a guest in the wrong one, as it moves or as its host changes.

## What was decided

- **The kind of bridge is the host's business, not the spec's.** libvirt has `<virtualport type='openvswitch'>`. Baton asks the kernel what the device is, so a fleet can change kinds host by host.
- **A bridge that does not filter takes the VLAN and ignores it.** So filtering is a level, which placement and dry runs see, and which each `baton-qemu` checks again at each look.
  It is the first level that a guest needs in order to boot. To read it takes the kernel's lock on network devices, so the agent does that on another thread.
- **Frames are sent again through the tap.** They used to go out by the bridge's own device, which is in the default VLAN: each pause would have leaked a tenant's frames there. Through the tap,
  either kind of bridge treats them as the guest's. They need an address other than the tap's, since Linux warns of a port's own.
- **A recorded frame had lost its tag**, even on a plain bridge, since the kernel keeps a tag apart from its frame. It is put back from `PACKET_AUXDATA`.
- **A wrong guess:** that the source could ask the tap for the size of its header as it opened the recorder. That ioctl waits for the same lock, and `test_slow_taps.py` found the source stuck in it. A thread asks now.
- **Open vSwitch remembers a port whose tap is gone**, and gives the next tap of that name its VLANs. Taps were named `baton0`, `baton1` and so on, and a VM's process is ended by a signal, so it cannot tidy up.
  On Open vSwitch a tap has a random name, and each new port removes the stale ones. Removing them from the agent would be tidier, but would put `ovs-vsctl` in a second program.
- **`ovs-vsctl`, and not the database's protocol.** It waits until the switch has applied the change, and it is what libvirt runs. Whether the switch still has a port shows in the tap's promiscuity, with
  either datapath, so the look each second runs no program.
- **No `iface-id`.** Both hosts have a port during a copy, and OVN would bind the two in turn unless it were told of the migration.
- **vhost has `queue_reset=off`.** QEMU offers that feature only if the host's vhost has it, and Debian 12's does not. With it off, a guest moved between Linux 6.12 and 6.1; with it on, that was not tried.

vhost is off by default, since a guest that has it needs hosts with `/dev/vhost-net`. What it gains was not measured: the only KVM here is emulated.

## Do vhost's writes arrive?

vhost writes guest memory from the kernel, behind QEMU, and [QEMU only names the dirty pages](naming-dirty-pages.md). vhost keeps a log, which QEMU merges into the bitmap from which it names them.
`tests/lab/scenarios/vlans-and-vhost.py` checks that under KVM: the guest takes 50 pings of 8,000 bytes a second on two queues, and all of its memory is compared in each pause.

| Hosts | Bridge | Moves, each with equal memory | Pings lost |
| --- | --- | --- | --- |
| Linux 6.1 | Linux's | 5, and 4 in a first run | 41 of 5,536, though the pauses took 14 s and so held up about 700 |
| Linux 6.1 | Open vSwitch, in the kernel | 5 | 259 of 6,842 |
| Linux 6.12 and 6.1 | Linux's | 4, in both directions | The run was spoiled |

No frame of the guest's showed in another VLAN, in the two that were checked to the end. In the spoiled run the guest booted again by itself, around its fourth move, with nothing on its console.
[The lab's guests do that](../docs/lab.md#spoiled-runs) without vhost too, so this neither blames vhost nor clears it. It was one reset in 18 moves.

The first version of that scenario failed a move that took two attempts. The first attempt's pause had overrun its 10 s, in a lab that had four shared cores. It now looks at why each attempt ended.
