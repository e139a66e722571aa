# A fence that was repeated as advised outlived a restore

**How it showed.** `host fence` got no answer, and gave the flags to repeat it with. The host came back, and the store was
restored. The repeat was taken, and a VM then ran twice. A tester of the clients found it.

**Cause.** The advice had the key and no etag, so the repeat read the etag of the restored store. `vm recover --all` had the
same gap.

**Fix.** Every command keeps the etags that it quoted, or `none` if it could read none, and its advice names them. For `--all`
it names the VMs too. `--etag` is now a flag of every command.

**Test.** The script of this name, and `repeated-recover-all-outlives-a-restore`.
