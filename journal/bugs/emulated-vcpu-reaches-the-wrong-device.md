# An emulated vCPU reaches the wrong device

**Found by** the checks of the promises, and by runs of the tests on a crowded machine.

**How it showed.** A guest with two emulated vCPUs crashed QEMU in its boot in 2 of 15 recorded runs (`iotlb_to_section: Assertion 'section_index < d->map.sections_nb' failed`), and twice hung there.

**Cause.** A vCPU's TLB knows a device by its index in the machine's memory map. When one vCPU changes that map, as Linux does for each PCI device, the others flush their TLBs only a moment later.
Debian's QEMU 10.0.2 has upstream's patch "system/physmem: fix use-after-free with dispatch", by which they look the old index up in the new map meanwhile. That reaches another device, or fails the assertion.

The first guess was the use after free itself. A guest that took interrupts on one vCPU while the other changed the map never crashed, even with freed memory poisoned and the vCPU delayed, and Debian's changelog then showed the patch.
A guest that reads its APIC's version instead got a wrong value many times a second, in each of 5 runs of plain QEMU. The assertion and the hang themselves were not reproduced, so that they have this cause is inferred.

**Fix.** `-accel tcg,thread=single`. One thread runs the vCPUs in turn, and runs none that has a flush queued. The same guest then read no wrong value. A guest's state is the same either way, so it still moves to and from earlier releases.

**Cost.** An emulated guest gets one core, however many vCPUs it has. KVM is not affected. It does nothing for [the write that the emulator misses](emulator-loses-track-of-a-page.md), which is a race with the migration's thread.

**Test.** `tests/qemu/test_vcpus.py`.
