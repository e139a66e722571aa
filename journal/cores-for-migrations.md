# Keeping migrations to some cores

A host's cores are sold to its guests, and a fast migration can use a dozen.

| Option | Against |
| --- | --- |
| A number of threads | It bounds neither the agent's own thread nor the hashing in a VM's process, and the threads still land on guests' cores |
| A control group's quota | It stops every thread at once when the quota is spent, in a pause too |
| **A list of cores, as the agent's affinity** | QEMU must be let out again, and with it goes its own migration thread |

We chose the list, which is also how operators already set cores aside. All that the agent starts inherits it, so a new thread cannot be forgotten. The cores that the agent had before reach each QEMU
through the environment.

## What a guest loses

The runner counts the pages that each real guest writes, before its attempt and during it (`work_lost_percent`). The guests are emulated, and under emulation tracking their writes costs much by itself, so
these figures compare the rows and say little of KVM. The machine was that of [compression](compression.md).

| Lost during the copy | Median guest | Worst guest | Drain over floor |
| --- | --- | --- | --- |
| `typical-guests.toml`, three seeds: Baton | 3 to 4% | 9% | 0.61 to 0.63 |
| `virsh`, with zstd; two seeds | 8 to 10% | 25% | 0.61 |
| Four guests that each want a whole core, on a host of four; one run each: Baton | 42% | 73% | 0.94 |
| With one core for migrations | 16% | 55% | 1.03 |
| `virsh`, with zstd | 76% | 80% | 1.27 |

The last three are this, with `hosts.old.migration_cores=1` or `--virsh 4,2,300,1`. The first of them had another seed.

    scripts/workload workloads/typical-guests.toml --out DIR --set hosts.old.count=1 hosts.new.count=1 vms.0.count=4 vms.0.size_spread=1 \
        vms.1.count=0 vms.0.dirty_mib_s=1e6 vms.0.hot_fraction=0.001 actions.0.at_s=3

Guests are not kept off the cores for migrations, so the one that shares that core loses the most.
