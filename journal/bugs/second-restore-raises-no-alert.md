# A second restore raised no alert

**How it showed.** The gauge under `BatonStoreRolledBack` was the same before and after. A tester of the clients found it.

**Cause.** It was the revision at which the restore ended, and each restore into a new store ends at about the same one.

**Fix.** The alert rests on a new gauge, `baton_store_restore`, which is part of the generation's random id.

**Test.** The script of this name.

**Cost.** The rules for alerts must be installed again.
