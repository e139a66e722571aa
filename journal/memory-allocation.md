# Allocating a destination's memory

**The problem.** A destination must allocate every page that it receives. At 25 Gbit/s that is 3 GB/s, and the memory
has to be shared between processes, for which this machine's transparent huge pages are set to `never`.

**Options**, for 1 GiB on one thread, in ms. The machine is itself a VM that hands free memory back to its host after
2 s, so "cold" memory costs a fault in that host too.

| How | Allocate and fill | Map in a second process | Free |
| --- | --- | --- | --- |
| Shared, a fault for each page | 544; cold 1,841 | 35 | 135 |
| Shared, `MADV_POPULATE_WRITE` | 487 to 514 | 35 | 135 |
| Shared, `fallocate` and then populate | 735 to 754 | 36 | 137 |
| Shared, touch a page in each 2 MiB and `MADV_COLLAPSE` | 359; cold 798 to 2,899 | 5 | 6 |
| Private huge pages, which cannot be shared | 222 to 239; cold 457 | | 5 |

Allocating 2 GiB on several threads, under a load average of 95, as wall time / CPU time in ms:

| How | Threads | First time | Straight after freeing it |
| --- | --- | --- | --- |
| Populate | 1 | 2,064 / 964 | 1,961 / 936 |
| Populate | 8 | 588 / 1,407 | 747 / 1,375 |
| Collapse, 4 MiB a call | 1 | 5,146 / 1,587 | 7,618 / 3,050 |
| Collapse, 4 MiB a call | 8 | 2,496 / 4,241 | 788 / 753 |
| Collapse, 16 MiB a call | 8 | 992 / 3,609 | 203 / 737 |
| Collapse, 4 MiB a call | 16 | 860 / 3,422 | 291 / 667 |
| Private huge pages | 8 | 1,272 / 3,267 | 176 / 335 |

**Chosen** at first; [fast-hosts](fast-hosts.md) has since lowered the threshold and paced the threads. Files of 256 MiB or more are collapsed into huge pages, 8 MiB a call, by threads that run ahead of the
transfer: eight for guest memory and one for each device. A byte for each unit, in the file itself, says who allocates
it, so the agent helps when it gets there first. If a collapse fails, the unit is populated with small pages. Smaller
files allocate as they fill, so 2,000 destinations that start together do not all allocate at once.

Huge pages halve the CPU time when memory is warm, and make mapping and freeing almost free, which matters because
three processes map each file and cleanup is waited for.

**What failed, and wrong guesses.**

- I expected huge pages to win always. Cold, they cost about three times the CPU of small pages in these runs, probably
  because small pages were being reused from fragments that the host had never taken back. Private huge pages, which QEMU
  uses, are just as slow then.
- A collapse first waits for other cores to drain their page lists. Under load one thread spent 5.1 s on 1.6 s of
  work. So the first threshold, 64 MiB, was too low and the first unit, 4 MiB, too small.
- Populating in bulk hardly beats plain faults once memory is warm.

**What is left.** In one run of `giant.toml`, the destination's devices spent 89 CPU seconds in the kernel clearing cold
pages, against 15 s for all of the devices' copying and hashing on both hosts.

## In a container

Admission went by `MemAvailable`, which in a container is the whole machine's. It now also reads the limit of its cgroup
and of each above it (`simulation/vm/process/available_memory.cc`). The risk was to refuse VMs that ran well before, so three simpler rules
were turned down, on paper:

| Rule | Why not |
| --- | --- |
| The limit less the cgroup's usage | Usage includes caches. One cgroup here used 833 MiB, of which 813 was page cache, half of it on the active list |
| A VM's whole size, as for the machine | A cgroup is never charged for zero pages that nobody touches |
| Leave swap out, as for the machine | The kernel kills only once the cgroup's swap is used up too |

The agent may not read how a VM will behave, so it cannot say how much of what it has promised is zero pages. A new VM takes
the others to be like itself. A full one that arrives among sparse ones can therefore be refused until they have landed.

The tests write the kernel's files by hand. With a limit of 1 MB faked in a mount namespace, `smoke.toml` passed before
and now has its VMs refused; with 1 GB it passes. No run has been made under a limit that the kernel enforced.
