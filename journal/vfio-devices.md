# Starting guests that have VFIO devices

**The problem.** Baton exists for guests with passthrough accelerators, and a spec could not name one. This is the first half: such a guest starts, keeps its
devices, and restarts elsewhere. [Moving it](moving-vfio-devices.md) came later. No physical device has been tried.

| Choice | Instead of | Why |
| --- | --- | --- |
| A guest's process chooses its devices, and holds a `flock` for each IOMMU group | A ledger that the agent writes | The process outlives the agent, and the lock ends exactly when it does. A ledger needs a repair after each crash, and a data disk that may hang. The process also opens the group for a moment: the kernel refuses that while a dying QEMU or another program has it |
| A file for each device says which guest last had it, as a preference | A reservation that lasts while the guest is stopped | The controller already counts stopped guests, so a device is always free for one. A reservation would have to be ended for a guest that left while the host was down |
| Real devices are counted as a model `vfio:NAME` beside the simulated ones | A second kind of resource | Booking, recovery room, reserves and dry runs needed no change. Free counts are the controller's, as for memory: a host's own figure would lag behind guests that are on their way |
| `QemuSettings.vfio` | A flag on `DeviceGroup` | About 30 places read those groups as streams with windows, and 0.3.0 would have simulated the devices |
| The stored machine type ends in `+vfio` | Only placing by `HostSpec.vfio_models` | A controller of 0.3.0 can be the planner during an upgrade. It overlooks the new field, and would restart the guest on any host, with no devices. It does check the machine type, and so does a `baton-qemu` of 0.3.0 |
| `--prepare-vfio`, as root before the agent | A udev rule for `/dev/vfio/*` | The rule would give the agent every group, also those of other programs, and could make no mediated device |
| The operator binds drivers | Binding in that step | A wrong address would take the host's disk or NIC, and only the operator knows which variant driver is meant |
| An address stands for its whole group | Refusing a group that is not listed in full | Owning a group gives access to all of it anyway. A GPU and its audio function are then one device |
| A driver is asked once for each binding, and the answer is kept beside the lock | Asking at each start | A group that a guest has cannot be opened, and opening a free device resets it |
| A PCI Express port for each device, at a fixed address | The root bus | That has 30 slots, of which disks and NICs can take 24 |

**For moving them.** A host reports each model's `STOP_COPY`, `PRE_COPY` and `P2P` flags, `PRECOPY_INFOv2`, DMA logging, hardware and tag. Placement already requires the same
hardware and tag for a live move, and a device's slot follows from the spec. What is left is to lift the blocker by those flags, and to start QEMU with `enable-migration=on`.
It is off until then, so that QEMU itself refuses a move that no ledger would guard. A guest that started with it off will need one restart.

**In the lab**, at a load of about 70, `accelerators` passed at its first run, in 333 s: guests with 9 and 2 devices under QEMU 10, through a killed agent and a power cut,
and then on two other hosts, one with QEMU 11.1. So did `pci-card`, on Linux 6.1: a group of two functions behind an emulated IOMMU, with all 128 MiB pinned. Getting there found two faults elsewhere. A missing `#include` had broken the build on Debian 13, which no test of CI's makes.
And Debian 13's initramfs waited 180 s at each boot for a NIC whose driver it lacked; a busy machine was the first, wrong, suspect.
