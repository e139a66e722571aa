# Remembering an overlay's bases

## The problem

qcow2 names its base and records nothing else of it. So [a guest booted over whatever had that name](bugs/guest-boots-over-another-base.md). A check must hold after a stop, a crash, a fence and a restore of the store,
and must still pass on a copy of the storage, in which every inode and perhaps every time is new.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Inode, size and times | A copy fails. With size and time alone, a copy by plain `cp` fails, and a new image with the old time passes |
| A digest of samples | Two builds of one image may differ in a few blocks |
| Keep it in the VM's record | The store can be restored apart from the storage, and an overlay outlives its VM |
| An extension in the overlay's header | It would follow the file everywhere. But it writes to users' images, cannot be added while a guest runs, and fails for a read-only overlay |
| A digest of everything, before the first boot | A base of 50 GB would hold that boot up for minutes, also the first recovery after an upgrade |
| A file beside the overlay, with a stamp and a digest of each base | |

## The choice

An unchanged stamp (inode, size, and the times of the last write and the last change) passes at once. Otherwise the digest decides. It is first computed while the guest runs, and kept for other guests under the stamp.
Until then the size and the time of the last write stand in. The digest leaves out holes, and a qcow2 base's own backing name, which `qemu-img rebase -u` changes.

The hard part is a record that has outlived its overlay, since a new overlay under the old name looks just like a copy of the old one.

- An overlay with no data, and with another time than the record has, is new. That is `qemu-img create`, even onto the same inode.
- A header that names another backing file has been rebased, which is the operator's word.
- Any other is compared. A refusal names the record, which an operator who knows better removes.

A destination first read a changed base before it answered its agent, and was killed for its silence each time; an independent test found that with `chmod`. Now only a boot and the source wait for the read.

## What it costs

- A copy that drops the times is refused if the base's first read never ended. Samples could let it pass, but could also pass another base.
- One read of each base, in the background. After a copy of the storage, the first boot over each base waits for that read, and so does a move after a base's times have changed.
- A few requests of the storage at each boot and at the start of each attempt, none in the pause.
- An overlay that only earlier releases have run has no record, so its next boot takes the base that it finds. So does a copy of an overlay that was made without the record.
