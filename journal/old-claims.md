# Old claims are not deleted yet

**The problem.** Every move leaves two files for ever: 350 million a year at 20,000 moves an hour. Nothing here was built or modelled; it is what a first look found.

A claim is safe because its number can be created only once. Deleting a file frees its number, so a host that remembers claim 7 and returns late could create 8 again, and run a second copy.

| Option | What stands against it |
| --- | --- |
| Keep only the files that a search from 0 visits, about 2 log n | 0.3.0 would still find the newest claim. But a host that searches from a number that it remembers, or while files go, finds a hole and fills it |
| After the link, check that the claim before is still there | A create whose outcome was unknown can land late, and bring that claim back with the same content |
| A folder for every 64 claims, which is renamed away | An NFS client links into the folder that it has cached |
| **A floor: a file that only grows, and is synced before any claim below its size goes.** A host reads it after each link and each search, and a number below it is void | The likely rule. It adds one request to a real guest's pause, and about 7 to a move's 27 |

Two more things are needed with any of them:

- **Proof that no program of 0.3.0 can return.** Any such agent may have read a claim and then stalled, named or not. The store cannot give that proof, since it can go back. Every open run on the storage
  would have to say that it heeds floors, and `cluster-id` would have to change to a form that 0.3.0 refuses, in a step that an operator takes once.
- **`baton vm recover` reads back through old claims,** to find whether a guest was stopped, past those of another VM of its name. A deleted claim would silently change that answer.
