# What a cloud image needs

## The problem

Tried as an operator of libvirt would, Baton took hardly any ordinary VM: no backing files, no UEFI, no SCSI, no UUID, and a default CPU that RHEL 9 refuses.
Each addition had to keep the promises of [what-opens-a-disk](what-opens-a-disk.md) and [syncing-disks](syncing-disks.md).

## Bases

| Option | Why not, or why |
| --- | --- |
| Follow the header's name, within the folder | Whoever supplies an image could read any other image that no VM owns. The spec would not say which files a guest needs, so a dry run could not ask for them |
| Name bases in the spec, and ignore the header | A mistyped base gives wrong data and no error |
| **Name them in the spec, and require that the header agrees** | Chosen. The comparison is of text, so no name from a header reaches the kernel |

A base is one more `ImageFile`, so identities, Landlock and readers' records needed nothing new, with two exceptions. A reader's record did not stop the same VM from writing the file
after its spec was changed, so a base's record has a name that no VM can have; 0.3.0 honours that too. And a qcow2 base can lose its driver in a handover just as the disk above it can, so its node has a name, and the whole chain is opened again.

## UEFI

The firmware is an image, and not the host's package: a restart elsewhere then gets the same build as its variables came from, and QEMU's confinement is unchanged.

Flash has no flush, so its file is write-through. OVMF 2022.11 made 16,023 syncs in a first boot of Debian. Write-back would have saved those, and lost a confirmed variable with the host's power.

The first version passed its tests, and then a stock Debian that had been moved eight times as it booted never came back from a restart. That showed two things.

- **QEMU does not mark flash as dirty** (`pflash_data_write`). What the guest writes after the first pass is not sent, and the destination writes its stale copy over the file. Here nearly all of the store was lost.
  The wrong guess was that flash is RAM like any other. Nothing makes a destination read the file again, so the attempt fails if writes to the file have been synced since it began, which `SyncRelay` sees without asking the storage.
  Counting every sync cost each move an attempt, since QEMU syncs a write-through file once more at its next flush.
- **To compact its store, OVMF programs some 800,000 bytes, one at a time**, and QEMU writes a sector for each. That happens whenever the store is full. With a sync for each it had not ended after 200 s.
  Nearly all write what is already there, so the shim compares them with the page cache, and leaves out those writes and their syncs. An emulated boot with a compaction then took about 60 s, against 30 s under plain QEMU with write-back and no syncs, each run once on a busy machine.
  Direct I/O went for the same reason: QEMU would read a block for each byte. The cache is never dirty, since every write is synced.

A cache mode is restored through a disk's I/O ports, and OVMF's virtio 1.0 driver does not need those. So under UEFI the guest cannot change the mode (`config-wce=off`), and there is nothing to restore.

## SCSI

Two things that virtio-blk gets right were found by reading QEMU and Linux:

- `MODE SELECT` turns the cache off, and that is not in the stream. Nothing on the destination's monitor can set it. Write-through for all SCSI disks would be safe, at two to four times the cost of a small write.
  Instead the source asks, at the start of an attempt and again in the pause, and refuses to leave.
- QEMU reports `EIO` as `ABORTED COMMAND`, which Linux repeats up to five times. If the first failure counted as heard, a later try would succeed, and `fsync` with it: with the rule of virtio disks, the small guest's first `fsync` after a lost write did succeed. Counting to six would fit only Linux, with one queue.
  So a SCSI disk's error is never taken as heard.

## The clock

The first design sent the time of the pause in the handover. Asking the guest needs no message between hosts, covers pauses for full storage and undone ones, and finds what short pauses add up to.
`guest-set-time` with no time would read the RTC, and so could not arrive stale, but it needs `hwclock`, which Debian 13 does not install. So the time is sent right after an answer, and then checked.

## The best CPU

libvirt's baseline is a model and every common flag. Here it is only a model, from a ranked list, since hosts of 0.3.0 report nothing else and a guest should not be tied to flags that nobody asked for.

## Hosts of 0.3.0

A controller of 0.3.0 drops unknown fields from a request, and its agents ignore them. Both refuse a machine type with a plus in it. That was the mark of VFIO guests, and is now one mark for all, which the command line adds too.

## A stock Debian

Debian 12 with cloud-init, PostgreSQL and `qemu-guest-agent`, emulated, on an overlay: once on a virtio disk, and once on SCSI with Secure Boot. Each was moved 8 times as it booted and 10 times under `pgbench`,
was paused for 5 s, lost its power, and booted on the other host. No connection broke, all 2,400 confirmed rows were there, and so were its UUID, the names of its disks and NIC, and a boot entry that it had added.
The base was unchanged. Pauses took 19 to 80 ms on a busy machine, and its clock was within 0.2 s after the long one. A move during the firmware's own writes took up to 10 attempts.

## Left out

Baton does not build seeds. Every host would have to build the same bytes in every version, and user data would be in the spec, for any reader of the API. It does not create overlays either, since none of its programs writes an image.
