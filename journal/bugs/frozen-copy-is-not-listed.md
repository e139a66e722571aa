# A stopped copy was not listed

A VM that was created after the backup had a paused copy on one host, and its real process was stopped on another. Baton
listed only the paused copy and advised adopting it, and the VM ran twice.

A process that had not described itself was listed only if its VM had a record.

An agent now lists every process that no record accounts for, answering or not. After it attaches, it gives them two
seconds to describe themselves, so that one which is only slow is not called silent.

The reproduction `frozen-copy-is-not-listed` shows it.

A host with a stopped process is up two seconds later after a restore.
