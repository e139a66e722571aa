# A quick change of the store's disks killed running VMs

The store ran on an old disk, and the right one was mounted within 1.5 s. Controllers went on with their watches, took
the right disk's past for news, and told hosts that they were fenced. The agents killed their VMs.

A controller checked the store's identity only after 1.5 s without an answer.

The timer is gone. The store's client reports every end of a connection or a watch before anything arrives over the
next, and drops what it had queued. It also gives up its route when gRPC has lost the connection, which gRPC would
replace without a word. The controller then holds all traffic until it has read the cluster's record and begun a
timeline. News that is still held at the next break is thrown away and listed again, since no later check can tell which
store it came from.

The reproduction of this name shows it, and so do the first three tests of `tests/control/lost_store_test.cc`. The
simulator now swaps disks in as little as 1 ms.

Every election in the store, and every restarted watch, now begins a timeline. That holds traffic for two transactions,
and holds the start of a VM that is down until a majority of the hosts has been counted. The record's timelines
[are used up sooner](many-breaks-hide-a-rollback.md).
