# The creation of a cluster is not in the audit trail (open)

A tester of the clients saw that `CreateCluster` has no entry. It writes no receipt, since it can take effect only once, and a receipt
is what the trail lists. Only the controller's log has it, without the caller.

No fix has been tried. The receipt would go into the write that creates the cluster, and the checkers that count the trail's entries
would have to expect it. The script of this name shows it, and is expected to fail.
