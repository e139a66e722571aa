# Importing libvirt's domains, and changing a spec

## The problem

An operator's VMs are described in libvirt's XML, which has hundreds of elements and gains more with each release. An import that silently drops one can give a guest that boots and is wrong.

## Nothing is lost unseen

A list of what Baton lacks would be out of date at once. So the document records which nodes have been read, and **what nobody has read is a loss**. Two tables of XPath only refine that: one of what is no loss,
and one of what a loss means. A forgotten entry makes the list longer or its words vaguer, never shorter. The weak spot is the first table, where a match hides all that is within it.

An independent test found that weak spot at once. A SCSI disk's address was in the first table, so units 0, 2 and 3 became 0, 1 and 2 unlisted, and one disk's id led to another. It also found that UEFI variables
which were on another machine were taken for those of a domain that had never run. Both are losses now.

A second test found two more, both where the XML was read and misunderstood:

- **Targets are not the guest's names.** Virtio disks were ordered by target, and the list of losses said that they kept their order. But Linux names them by PCI address, and libvirt gives a new disk the address of a detached one.
  Under libvirt 11.3, after `detach-disk vdb` and `attach-disk vdd`, the guest's `/dev/vdb` was the target `vdd`. The import made it `vdc`, so a line of `fstab` would have led to another disk. They are now ordered by address, and the boot disk is still chosen by target.
- **A port group was dropped unlisted**, with the other attributes of `<source>`. Its VLANs are in the network's XML, so `--network NETWORK=BRIDGE` put the NIC in every VLAN. Such a NIC now needs a `--network` that names it or its group. A mere loss would have been accepted with the rest.

Some things are not for an operator to accept with one flag: a disk that would be absent or unreadable, and a NIC whose network the XML does not give. Nova's ports have no tag in the XML, since Neutron sets that,
and a port with no tag on its integration bridge is in every tenant's network.

| Library | |
| --- | --- |
| pugixml, chosen | XPath, offsets for line numbers, UTF-16, and no dependencies. It never opens a DTD or an entity. It does not check UTF-8: such a file was sent, and refused as a garbled request for 15 s. Baton checks that now |
| libxml2, which libvirt uses | Stricter, but on Debian 12 it loads ICU into each `baton` command. Not tried |

Three samples were written again in 58 ways, with other encodings, line ends and texts. One gave another result: line numbers, with bare carriage returns. That is fixed.

## Files

Telling the operator to copy the files was the plan. But a domain has a base, an overlay whose header names that base, firmware and variables, and the original should stay as a way back. So the import copies what is
outside the folder, and points the copy's header at the base's new name. While it copies it holds QEMU's own lock against writers. QEMU's locks alone would have kept Baton from a running domain's disk in place,
but the VM would then have waited, and taken the disk the moment that the domain stopped.

The import starts the guest. To create it stopped would have needed a record that has never had a process, which the rules for restores do not know.

## What assumed that a spec never changes

- Placement counts each VM's needs as it comes and goes. A controller of 0.3.0 would take away needs that it never added, so a change is refused while one runs.
- After a restore, a record adopted a running copy and kept the backup's spec. The guest's next move would have built another machine. The record now takes the copy's spec.
- An empty CPU model means `qemu64`, so a change writes that out.

The change is refused if the guest's host cannot take it. Choosing another host would have made it a migration too, and the operator can do that first.

## A stock Debian

`scripts/from-libvirt`, on a shared machine at a load of about 30, with an emulated guest of 1 GiB and two vCPUs: Secure Boot, an overlay, a SCSI disk, a seed and two queues. Its UUID, machine id, host key, NIC's name and address,
disks' names and serial numbers, and a UEFI variable were the same after the import. Ten drains took 0.4 to 1.0 s each, with pauses of 66 to 86 ms. Three clients made 1,928 commits, with no broken connection and
no wrong answer; the longest took 609 ms.

## From the package, in a clean Debian 13

`tools/from_libvirt/in-debian-13 PACKAGE` runs the same script in a Debian 13 from mmdebstrap, whose only Baton is the package. That had Debian's own QEMU 10.0.13, libvirt 11.3 and etcd 3.5.16.
The cluster is that of `baton up`, and not the package's services. The guest is still Debian 12.

It passed in its one run, with no change to Baton, on a machine at a load of 120 to 185. The guest kept its identity, and three clients made 2,326 commits through ten drains, with no broken connection and no wrong answer.
The longest commit took 1,140 ms. Eight pauses took 74 to 138 ms, and two 378 and 470 ms; the script allows 5 s. After a restart on another host the database had every commit. That boot took nearly all of the ten minutes that the script waits.
