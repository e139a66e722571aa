# `baton down` of a copied directory ended the original cluster

**How it showed.** After `cp -a DIR COPY`, `baton down --dir COPY` ended the programs and VMs of DIR. A tester of the clients
found it.

**Cause.** `cluster.json` has absolute paths.

**Fix.** Only processes that work under the directory that was given are ended.

**Test.** The script of this name.
