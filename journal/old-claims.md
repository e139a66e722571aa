# Deleting old claims

**The problem.** Every move left two files for ever: 350 million a year at 20,000 moves an hour.

A claim is safe because its number can be created only once. Deleting a file frees its number, so a host that remembers claim 7 and returns late could create 8 again, and run a second copy.

## The floor

| Option | Verdict |
| --- | --- |
| Keep only the files that a search from 0 visits, about 2 log n | No. A host that searches from a number that it remembers, or while files go, finds a hole and fills it |
| After the link, check that the claim before is still there | No. A create whose outcome was unknown can land late, and bring that claim back. Spin finds it (`CHECKS_THE_CLAIM_BEFORE`) |
| A folder for every 64 claims, which is renamed away | No. An NFS client links into the folder that it has cached |
| Delete all drafts first, so that a late link has nothing to link | Not built. It would keep the check out of the pause, but rests on a listing, which NFS caches |
| **A floor: a file that only grows, and is synced before any claim below its size goes.** A host reads it after each link and each search | Chosen. The read overlaps the link's sync, so a real guest's pause waits for no more requests than before |

No record is involved, so a restore of the store changes nothing. NFS's caches can show a deleted file, which is below the floor anyway; the floor's size is asked past them.

## Keeping 0.3.0 away

Its agents read no floor, and one may have read a claim and then stalled for any time.

| Option | Verdict |
| --- | --- |
| Delete once the records show no such host | No. The store can go back, and a call that has timed out can land after its host was upgraded |
| An operator changes `cluster-id` to a form that 0.3.0 refuses | The first plan. It needs a step by hand, stops every old guest's process from noticing a false fence, and still misses a call that has passed that check |
| **A seal: a claim that 0.3.0 cannot parse, after which the numbers jump from n to 2n + 2** | Chosen. Nothing up to the seal is deleted, so every number that 0.3.0 can try is taken, and its doubling search looks no further than 2n + 1 |

So safety needs no proof that old programs are gone. The controllers' word that they are only keeps a VM from being sealed off from a host that it may need. A source seals only for a process that it launched itself,
since an adopted one may be of 0.3.0. An old agent can start the new `baton-disk`, so the calls that follow a seal have new numbers: the first draft would have led it past.

## Reading back

`baton vm recover` reads back through claims to find whether a guest was stopped, past those of another VM of its name. Only a process that has run deletes, and no inquiry about its VM goes further back than that.
Whoever follows another VM's claim first raises `kept`, up to which nothing goes. An inquiry steps over missing numbers one at a time. That is slow only when the name has been reused by a VM that moved thousands of times.
Reading each claim before deleting it would have needed no such file, but costs four more requests a move.

## Checks

`tests/spin/floor.pml` has each request as a step, stalls anywhere, links that land after their host's death, stale names, and a host of 0.3.0: 10 million states with two new hosts, and eight weakenings that are each caught.
Four in ten of the simulator's seeds delete after one to four claims.

In the simulator, 50,000 moves of four VMs leave 433 files, and there were never more than 529; they would have left 100,000. The random seeds catch a search that ignores the floor, but not a link that does:
that takes a false fence, which they never give. `AStartWhoseClaimLandsAfterItsNumberWasFreedDoesNotRun` plays it by hand. The floor takes a move from 27 requests to 30, and deletion adds about two, in the background.

End files are not deleted. A move that completes leaves none.
