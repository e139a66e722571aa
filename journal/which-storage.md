# Which storage a host has

**The problem.** A host whose `--storage-dir` was a second folder with the same cluster id was accepted. A VM that moved there had two histories
of claims, and its move back left it paused (`second-storage-folder-leaves-a-vm-paused`, found by an independent test of large fleets).

## The id

The first agent that finds no file `storage-id` creates one, by the same exclusive create as a claim, and every agent goes by what it reads afterwards.
So a new storage and one of 0.3.0 get their ids in one way, racing hosts agree, and older agents, which ignore the file, need not stop. Each call
checks that file in place of `cluster-id`, so it costs no request. None of the options below was measured; they differ in what they allow.

| Where the controller learns it | Verdict |
| --- | --- |
| In the Hello | No. An agent must attach while its mount hangs, and cannot name a storage before it knows its cluster |
| In a message of its own, kept in the host's record | Chosen. It costs one more write of that record for each run |

Between a run's registration and that message the record says `unconfirmed`, and the host is given no VM to restart. Without that, a VM that was waiting for room
went to a new host in the very moment that it registered. A live migration may go there, since it proves the storage by itself.

| Where a VM's storage is kept | Verdict |
| --- | --- |
| In its own record | No. An upgrade would rewrite every VM's record, and a replaced storage every one again |
| It is whatever its owner has mounted, like a pool's label | No. A host that boots with the wrong mount would start its guests there, perhaps from images of the same name |
| It is its owner's, which never changes while that has VMs | The first design. `replaced-storage-strands-a-running-vm` rules it out: a running simulated VM must go on once a lost storage is replaced |
| The same, but running simulated VMs do not hold it | Chosen. They have nothing there that they do not write anew |

A host at rest makes no request, so after a replacement it would keep the old id for ever, and be given no VM that could make it look. A controller
therefore has its hosts look again whenever it sees an id for the first time. An agent whose storage has changed starts again, which is simpler than making every claimant forget.

## What an id cannot tell

A copy of the folder has the same id, and an agent of 0.3.0 reports none. For a live migration one rule covers both, and any mount that hides new names too:
**the destination gives no turn until it has read the claim that names it.** It used to read that after the grant, so the read is only moved out of the pause.
A restart after a fence has no such proof (`test_no_vm_restarts_on_a_host_that_has_a_copy_of_its_storage`), so each run of an agent is checked as it starts.

| Option | Verdict |
| --- | --- |
| Require the claim of the record's epoch | No. A copy that was made while the VM ran has it, and a storage that was replaced does not |
| Add the inode number or change time of `storage-id` to the id | No. A snapshot keeps both, and some FUSE mounts give each host its own |
| Before a restart, the host reads a file that another has just written | No. The VM's host is dead by then, so of two that disagree nothing says which has the original |
| As an agent starts, another host with its id reads its registration | Chosen. The hosts that were there first decide. It costs one read for each run, and no write |

The host stays `unconfirmed` until the answer, since a VM that is waiting for room would otherwise go there at once. Up to three hosts are asked, a second apart.
If none is up, or none has answered in 30 s, the host keeps its last verdict: to wait for ever would keep a zone from restarting its VMs after a power cut.
An independent test found three holes in the first build. It accepted a copy once a witness had been silent for a second; one witness that itself had a copy could
condemn the original; and the verdict only stopped placements, so a host that rebooted with a copy booted its own guest from it. An agent now boots no real guest until it has the verdict.
That leaves a copy that is first mounted while every host of the original is down, or under an agent that goes on running, and a second storage beside an agent of 0.3.0.

An independent test found that an empty host stayed in the wrong pool after its mount was repaired: it makes no call, and no VM is sent to it. Once a controller has seen
two storages, it asks each empty host to look again every 10 s. A cluster with one storage pays nothing.

Placement, drains and restarts kept to a pool, but power fencing did not: any host could speak for another's beat. A host that had changed storage had left a beat on the old one, whose readings alternated
with the real ones, so it looked alive for ever. A witness now counts only if it has the host's storage and is no copy. Witnesses are still asked in turn, so a small pool in a large cell waits longer for its first reading.

## A mark that an old copy lacks

The two cases that were left have one cause: the check compared hosts with each other, and nothing remembered the storage itself. Now the controllers' records hold a number for each
storage that only rises, a file beside the disks has it as its size, and no guest boots from a folder whose file is shorter. None of the options was measured.

| Option | Verdict |
| --- | --- |
| The agent remembers its mount's device and inode, and starts again if they change | No. It sees neither a server that goes back to a snapshot, nor a boot with the wrong mount |
| The record holds the number of the VM's last claim | No. A guest can run for a year under one claim |
| Each host raises a mark of its own, in its host's record | No. 10,000 hosts would write the store 5,000 times a second |
| The mark is a time, so that nothing need be recorded | No. A host whose storage hung before it was fenced would make the original look old |
| One agent of each storage raises it | No. An agent opens the folder by its name. With a fresh copy mounted under it, it would raise the copy's mark while its guests wrote to the original |
| **One guest's process of each storage raises it, in the folder from which it opened its disks** | Chosen. The mark goes where the writes go. It costs a storage seven requests and the store one write every 2 s, and nothing where no real guest runs |

A storage that is copied while its guests are stopped has the recorded mark, so a move needs no new step. A restore needs `baton storage accept`, which only lengthens the file.
It takes the number from the refusal, so it does not hold while a guest still writes to the original. The mark is in `images`, since that may be a mount of its own, and the disks are what it speaks for.

The check by a witness stays. It also covers simulated VMs' claims, and a copy that is made while the mark stands still.

**Which guest.** The planner first tried guests one at a time, and gave each 10 s. An independent test of an upgrade then had five guests of 0.3.0, which never answer, and a new one that wrote.
After a controller's restart the mark stood still for most of a minute, and the new guest booted from a copy that lacked its synced write. A round that brings no answer is now followed by one
that asks sixteen times as many, up to 256.

## What no mark can tell

Take two histories. In both, a copy is made after the last write to the controllers' store, and then every host loses power and comes back with that copy. In the first, a guest synced a write to the original
in between; in the second it did not, and the copy is a faithful move. The copy and the store are the same in both, and so are the hosts' disks, since a guest's write goes from QEMU to the storage and nowhere else.
So any rule answers both alike: it loses the write, or refuses every boot after a power cut, since the original looks the same too.

Only a write elsewhere before each of a guest's syncs is confirmed would tell them apart. That would put the controllers in the path of guests' disks, which must go on without them.
Inode numbers and change times would catch `cp`, but no snapshot. `test_nor_from_a_copy_that_was_made_after_the_controllers_last_recorded_the_mark` is expected to fail.
