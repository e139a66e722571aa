# `vm write` reached the local cluster's guest in place of the one that was named

**How it showed.** With `--controllers` for another cluster, `vm write` asked that where the VM was, and then wrote to the guest
of the same name and host in this machine's cluster. A tester of the clients, by reading, found it.

**Cause.** It always took the run directory from the local cluster.

**Fix.** It refuses if the two clusters differ.

**Test.** `test_a_guest_of_the_local_cluster_is_not_taken_for_another_clusters`.
