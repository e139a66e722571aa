# Placement by memory and devices, in a full fleet

**Problem.** The index listed the hosts with a free slot, by load, and the first few would do. With memory and devices, most hosts of
a fleet that is 85% full have a slot and no room, and being idle they come first.

**Options.**

| Option | Verdict |
| --- | --- |
| An index for each size of VM | Every VM may have its own amount of memory |
| A host's limits as part of its kind | Real machines' memory differs by a few pages, and each change of load visits every kind |
| A tree with the most free of each resource under each node | Wrong turns whenever the free memory and the free devices are on different hosts |
| The order by load as it was, and after 128 misses an index by free room | Built. Its groups are exact in devices, and ordered by memory within, so it finds a host if there is one |

A dry run, and the search for VMs to move aside, lie over that index and copy only the hosts that they touch.

**Cost.** CPU time in `control_bench`, one run each on a busy machine. The fleet is 85% full by devices and memory, and only a tenth of
the hosts have room for the largest VM. Version 0.1.0 ran its own fleet, of slots alone.

| | 0.1.0, 40,000 hosts | 40,000 | 100,000 |
| --- | --- | --- | --- |
| Load the mirror | 2.6 s | 2.7 s | 7.3 s |
| Dry run of 4,000 VMs | 14 ms | 37 ms | 44 ms |
| Open 2,000 attempts | 386 ms | 584 ms | 619 ms |
| The longest turn in that | 72 ms | 121 ms | 125 ms |

Two first versions failed here. Counting a host again for each of its VMs made the load take 4.0 s. And asking of each host with an
arriving VM whether room was on its way held one turn for 4.1 s, in a drain that wanted more room than the fleet had; that question now
has an index too.

**Bookings.** The planner used to skip the write of a host's booking unless it took the last slot: a controller that is behind can
create only one VM there, and one slot was left. One VM may now be of any size, so on a host with any other limit, which is the
default, every placement writes the booking, and those to one host go one after another. Measured with 2,000 hollow VMs opened at once
onto 108 hosts, real etcd, six alternating pairs on a busy machine:

| | No limit | With a limit |
| --- | --- | --- |
| Half of the attempts open | 0.28 to 0.46 s | 0.52 to 0.82 s |
| All open | 0.49 to 1.14 s | 1.01 to 1.85 s |
| The drain | 6.2 to 9.1 s | 6.7 to 7.2 s |

Links are busy from the first attempts on, and the drain was longer with the limit in only one pair. Why it was shorter in the others
was not looked into. A faster path would need a margin kept free and a creation in two steps for VMs above it; it was not built.
[Another way](what-claims-cost.md#attempts-opened-later) was tried later.
