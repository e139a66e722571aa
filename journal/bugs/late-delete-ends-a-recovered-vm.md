# A late deletion ended a VM that had been recovered since

**How it showed.** A VM was missing after a restore, and `vm delete` was held up. The operator recovered the VM instead, and its
guest confirmed a write. The first command then ended it. A tester of the clients found it.

**Cause.** Only an adoption gave a VM's etags a new identity.

**Fix.** A recovery does so too.

**Test.** The script of this name.
