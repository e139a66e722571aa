# A recovered guest boots from another storage

**How it showed.** Since the backup, its host had been drained and given a second storage. `vm recover` booted the guest from that storage's file of the same name. Found by an independent test of storages.

**Cause.** A VM's storage was only its owner's. A recovery made the record look like a new VM's, which does not hold its host to a storage.

**Fix.** A real guest's record names its storage, from its creation or its first mark. Placement, the host's record and the boot all go by that. A record that lacks it does not count as new after a recovery.

**Test.** The script of this name.
