# After a restore, an agent overlooked VMs that ran under another user

A host's agent moved to another account after a backup. The store was restored, and an agent of the first account was
started with another `--run-dir`. It got in, the VM was listed as missing, and `vm recover` ran it twice.

An agent ignores locks that no process of its own user holds, if the host's record says that all its agents have had
that user and those namespaces. A restored record knows nothing of later agents.

A controller now leaves that claim out of its challenge unless the host has reported in this generation and a rollback
has been ruled out. An agent makes a new claim only if no earlier one has used its run directory.

`tests/reproductions/double_runs/restore-hides-another-users-vms.py` shows it.

An agent that registers at such a time counts every lock. For its successors, see
[local-user-keeps-a-changed-agent-out](local-user-keeps-a-changed-agent-out.md).
