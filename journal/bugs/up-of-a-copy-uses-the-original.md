# `baton up` of a copied directory ran on the original's disks

**How it showed.** After `cp -a DIR COPY` and `baton up --dir COPY`, a VM that was deleted in the copy was gone from the
original. A review of [the earlier fix](down-of-a-copy-ends-the-original.md) found it.

**Cause.** The programs' command lines and addresses in `cluster.json` are the original's.

**Fix.** That file says where the cluster belongs. Anywhere else, every command but `baton down` refuses it.

**Test.** The script of this name.

**What is left.** A cluster of an earlier version is taken to belong wherever it is first started or stopped.
