# Each guest's own mark

**The problem.** One guest raised its storage's mark for all, and hosts vouched for each other ([which-storage.md](which-storage.md)). Neither says where a given guest has written.
A host that was missed in a move kept the original, its guest wrote there, and after a fence that guest booted from the copy, whose mark another guest kept raising.
The mark also stood still at a stop, and for as long as no controller was up.

**The rule.** A real guest's record has its storage's id and a mark of its own, and one function (`check_marks`) compares them with the folder before every boot, restart and raise.
The options were weighed by reading, and none was measured.

| What says how far a guest has got | Verdict |
| --- | --- |
| The number of its last claim | No. Claims are outside `images`, which may be a mount of its own, and a stop adds none |
| A mark that each guest's process raises every few seconds | No. 10,000 guests would write the store 5,000 times a second, and processes of earlier releases could not take part |
| The storage's mark, raised at each stop too | No. With two folders in use both rise, and the higher one passes for every guest |
| A file of the guest's own, raised at each boot and stop | Not enough. A copy that is made while the guest runs has it |
| **That, and the file's inode and time of birth until the stop** | Chosen. It tells every copy but a snapshot, with no controller and no periodic write |

The earlier entry turned inodes down, since a snapshot keeps them and some FUSE mounts give each host its own. But no guest can move live on such a mount, and the storage's mark stays for snapshots.
It also turned down an agent that raises a mark, since the folder under its name may have been replaced. With the inode it can tell, so guests of 0.3.0 get a mark as soon as their agent is upgraded.

The inode counts only while the file is as long as the record says. A longer file has seen a later boot or stop, so a store from before a faithful move still boots its guests.

**Accepting.** One `baton storage accept` must serve every guest, and give up no later write. So each mark also has a number, above any that the storage has had, and the refusal offers the highest.
Using that number as the file's size would have saved a field, but 10,000 files of a year's marks would take 150 GB in a copy that is not sparse.

That number also covers guests that are running in the accepted folder, and a later copy has the acceptance too. So for a guest that has not stopped, it counts only in the folder in which it was given.

**The witnesses stay.** The first plan was to delete them. But they alone keep a simulated VM off a copy's claims, and they tell the operator of a wrong mount before a guest needs it.
They no longer decide about a guest's data, so their verdict may lapse once every host of the original is fenced.

**Costs.** A boot makes six more lookups, one sync and one write of the store, and waits for a controller to take that write. A stop makes three lookups and a sync, and waits up to 5 s for them.
A guest whose host died, and that was stopped without that host, must be accepted after a move of the storage. A move of a VM costs nothing.

**What is left.** A snapshot that keeps inodes passes if the guest died with its host, and the storage's mark has not been recorded higher since. The proof in the earlier entry holds for that case.
A guest's very first boot is marked once it runs, and not before, so that a start which fails leaves nothing in `images`.
The first build failed a start whose mark could not be written, which stranded guests beside a full or read-only `images`. They now boot, and their host keeps trying. Until it succeeds, a copy can pass.
A second mark among the claims would cover them, but `storage accept` would need a second place too.
