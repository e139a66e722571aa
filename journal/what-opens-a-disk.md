# What opens a disk

A disk is a file, not a name. Three bugs came from treating it as a name: [a guest arrived on another disk](bugs/guest-arrives-on-another-disk.md),
[a hard link gave one to two guests](bugs/hard-link-gives-a-disk-to-two-guests.md), and [a refused guest took one](bugs/refused-guest-takes-anothers-disk.md).

## Every place

Only QEMU opens an image for writing. `Images` looks each name up once, with `O_PATH`, and every check is made on that descriptor. QEMU gets
`/proc/self/fd/N`, so it opens the file that was checked, now and whenever it reopens it. Baton's own programs never write or delete an image.

| Who writes | Acts on | Why that is not stale |
| --- | --- | --- |
| A guest that boots (`VmLoop::boot`): a creation, `vm start`, a restart, a recovery | The VM's claim, for "one host". The records of `ImageUsers`, for "one VM". They are read before QEMU starts; then written, and read again, once QEMU has locked everything and before `cont` | Both are read from the storage at that start. Neither is in the store or in an agent's memory, so a restore or a restart cannot bring back an older one. Records are found by the file: under its name, its last name, and its hard links |
| A guest that arrives (`VmLoop::receive`). QEMU opens its disks inactive, and writes only after `cont` | The grant, and the identities that the source sent with the last of the state. `Receiver::finish` compares them with those of the destination's descriptors | Both describe open files, of this attempt. No change of a name alters an open file. It writes no record until it runs |
| A source that resumes, after an undone pause or a refusal | The descriptors that it has had all along, and the destination's word that it never ran the guest | It looks no name up |
| A guest that reboots itself, or that a new agent adopts | The same QEMU, with the same descriptors | Nothing is opened |

Records name a VM by its name. A VM that is created again under that name, or whose record comes from a backup, is the same user by design, and claims keep one name to one host.

## After an upgrade

- `IMAGE.owner` is unchanged, and is still all that an operator removes. The index and the readers' records are made at a guest's next boot, or just after its next move.
  Until then a reader has only QEMU's lock, which is enough for a disk while it runs, and the rename of a stopped guest's disk is not followed.
- A process of 0ce8a3db sends no identities, so its new agent reads them from QEMU's descriptors in `/proc`, and adds them (`old_process.h`). QEMU keeps no descriptor of
  a kernel or initrd. One that was replaced is noticed only by a later time of creation, or by a link that now leads elsewhere.
- If the source's agent is old too, or cannot see the process, the destination requires that some QEMU has its lock on each disk, and that a written disk's link names this VM. That
  settles written disks. We first relied on it alone, and an independent test moved a guest onto a replaced base image that another guest had locked.
- A destination of 0ce8a3db compares nothing. The source's own check, which comes after the destination has opened the files, stops every case but a name that was changed
  back in between, or that differs between the hosts.

## Telling files apart

| Option | Why not, or why |
| --- | --- |
| Device and inode | Device numbers differ between hosts |
| Each host checks that the name leads to its own open file | It misses a name that changes and changes back, or that leads to different files on two hosts. It is kept on the source (`NameCheck`), since it refuses the usual case before any pause, and can say that no other host will do |
| An id in an extended attribute, or in a file beside the image | `cp -a` and `rsync` copy it |
| A lock at a random offset, which the destination looks for | No guest could move on a mount with local locks. Only old sources are held to that |
| A hard link that pins each open file, for the destination to open | The guest could move whatever became of the name. But a deleted image would keep its space, and something would have to collect the links |
| **Inode, and time of creation if both hosts know it** | Chosen. An open file's inode is not used again. If NFS has let another host delete it, the source finds it stale |

Refusing every writable file that has two links would have stopped guests whose disks are backed up with `cp -al`. So the folder is searched for the other names instead, and only for such a file.

## What it costs

- A guest whose kernel or base image was replaced under the same name cannot move until it restarts. Before, it moved, and its next reboot got the new kernel unannounced.
- No real guest moves on storage whose inode numbers differ between hosts, such as sshfs, or CIFS with `noserverino`.
- Two `statx` for each image at the start of an attempt, on a thread. The pause makes no call to the storage for this.
- Readers' records, like owners', outlast their VMs, since no host need be up when a VM is deleted. The index keeps one link for each file that was ever used.
- Where files have no time of creation, a rename is followed only if the file also bears its last name in an extended attribute. We first went by the inode alone, and an
  independent test at once had a new image refused as a deleted one; `tests/storage/gluster/moving_guest.py` has that case. With neither, as on NFSv3, a plain rename frees a stopped guest's disk.
  Two separate file systems without those times can also have the same inode under the same name, and are then not told apart.
