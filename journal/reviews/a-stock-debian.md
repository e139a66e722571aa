# A stock Debian, from the documents alone

A model that had read none of the QEMU backend's code or journal followed the README and `docs/real-guests.md` at 95ba386a. It had also read
`docs/limits.md` and `docs/workloads.md`. The guest was emulated, on 32 cores at a load of about 50.

## What it did

It built Debian 12 with `mmdebstrap` (the cloud kernel, GRUB, systemd and OpenSSH) into a qcow2 image, made a bridge, and typed the page's
commands for a guest of 2 GiB with two vCPUs. One ssh session echoed a numbered line every 10 ms. From the second drain on, another kept copying and syncing 50 MiB.

| Step | Result |
| --- | --- |
| `baton up` | Said that guests are emulated, and why |
| `vm create`, `vm console` | Booted through GRUB at the first try, and showed systemd starting |
| Five drains | 1.2 to 1.7 s each, with pauses of 18 to 32 ms |
| The ssh session | Stayed open, and all 1,174 lines came back in order. The longest wait in each move was 182 to 447 ms |
| Afterwards | The same boot id, and the same checksums of a file in memory and one on the disk |
| `vm stop`, `start`, `stop --force`, `baton down` | As the page says |
| A second VM on the same disk | Refused, with the owner's name and what to do |

## What it found

| Finding | Now |
| --- | --- |
| The page did not say how to make a bridge or an image, that a guest gets no address, or that the console needs `console=ttyS0` | It has a recipe |
| For a missing image, or another VM's, `vm create` advised "Repair that host" | It says that the VM starts once the cause is put right |
| For a bridge that no host has, the error listed the CPU model and the machine type too | It names only what no host offers |
| A guest with a missing image ends up `failed` on another host than `--on` named | The page says that the hosts try it in turn |
| A client waits ten times as long as the pause | [The emulator's doing](../against-virsh.md#where-a-blackout-goes), and in `docs/limits.md` |

Reading the code afterwards, it found that a host took a real guest without having the memory for it. `baton-qemu` now makes the check that `baton-vm` does.
