# Two ends that did not follow a host's rename

Both were [leads](../reviews/leads-after-0.2.0.md) of earlier independent tests, which nobody had tried.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `vm end` was accepted while the host was away, and the copy ran on once that was back under a new name | The order was kept only with the old name's list | The lists of a host's former names count too | `RenamedDestinationTest.AnOrderToEnd…`, and `accepted-vm-end-is-lost-in-a-rename` of an independent test |
| A destination had claimed a guest and never ran it. Under a new name its agent did not say so, and the source had to drop a sound copy. This fits the guest that rebooted when its renamed destination's old name was fenced, though that run was not kept | An agent wrote ends only for holders of its own name | An adopted process's end is written for any holder that has its first token | `AdoptedGuest.ThatNeverRanSaysSoAlso…` |

Two more were tried on the processes of 7f6ed569, and are no bugs. A guest that powers off while its agent is stopped for a rename is `stopped` after `vm recover`.
After the restore of a backup from before a rename, a stopped guest is `unknown` until the old name is fenced, as for any host that is gone. It is then recovered as stopped, and a running guest keeps its process.
