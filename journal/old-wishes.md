# What an owner may have changed since the backup

## The problem

Three independent tests each found a restore acting on a wish that had since been withdrawn. The rule that we took: where a restore can know what the owner last wanted, it acts on that. Where it cannot, it does nothing that cannot be undone.

## Every field

| What can change | What the old value could do | Who else knows | Now |
| --- | --- | --- | --- |
| The spec: memory, disks, NICs and the rest | Boot from a disk that the guest has left | A running copy; the last claim | Taken from those. A change that no start followed is lost, and that guest is stopped |
| Power: started since | Leave it off | The claims | As before, and also across two restores |
| Power: stopped since | Boot it | The end file; now also each controller's disk | It stays off |
| An order to shut down or restart, in the backup | End the guest | | Void, as before |
| Such an order, given since | The process goes on pressing the button | Its agent | Released |
| `when_stuck`, with its longest pause and its notice | A drain restarts the guest, or pauses it for long | Its host, unless that died too | Kept only if the host confirms it |
| The pause budget, allowed loss, notice, window, priority, group and compression | A live move under the old terms | Its host | The backup's, as documented. A restore pauses every drain and rollout, so the operator can repeat the changes first |
| Deleted since | Boot a deleted guest | | It is `missing`, and only an operator's `vm recover` starts it, as before |
| Being deleted, in the backup | End a copy | | A deletion cannot be withdrawn, and ends only the copy that the record describes, as before |

## The options

| Option | Why not, or why |
| --- | --- |
| Recover every real guest as stopped, and let the operator start it | Simplest, and deletes code. But it breaks the promise that a guest which was started is booted, and only moves the guess to a person who knows less than the claims do |
| A digest of the spec in the claim, and stop if it differs | It detects the change, and then asks for something that it could have kept |
| Let `vm set` change a missing VM | It helps only an operator who remembers |
| **The spec in the claim** | Chosen. A spec changes only between processes, and no process runs without a claim, so this cannot be out of date |
| The policy on the storage too | It changes while the guest runs, and when the host may be away. It would cost a write for each change and still not be sure |
| Always drop a recovered VM's last resort | Safe, but needless when the agent is there to ask |
| **The agent lists the last resorts that it saw** | Chosen |
| Confirm a stop only once a host has noted it | A guest must be stopped to be repaired, often just when its storage is away |
| Only the controller that took the stop keeps it | That machine is likely to be lost with the store |
| **Every controller keeps every stop** | Chosen |
| Controllers keep whole records | That is a second store, whose copies would have to be ordered among themselves |

## A wrong guess

We first meant a kept stop to replace what the backup says of the guest. But the spec is judged against the backup's epoch, and a stop is later than the claim that has the new spec. And a controller that had missed a start and a second stop could then have booted the guest.
So the record holds both, and the guest stays off if either says so.
