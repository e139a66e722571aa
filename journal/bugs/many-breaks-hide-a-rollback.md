# Many breaks hid a rollback

The store came back on an old disk while the hosts were away. A controller's connection to it then broke 256 times, which a bad
link does in a minute. The hosts returned with proof of the lost writes, and it was taken for too old to judge.

The cluster's record listed the last 256 timelines, and every break now begins one.

A timeline is now dropped only by a controller that has seen a majority of the hosts attach in a later one. Otherwise the list grows
to 1,024. A list that long may have dropped a timeline that nobody confirmed, so a position from before it counts as lost.

`LostStoreTest.NoNumberOfBreaksHidesARollbackFromHostsThatWereAway` shows it. The test after it shows that one host's long absence
raises no alarm.

Cost: the record can be four times as large. After 1,024 timelines with no majority, or begun only by controllers that were starting,
a host that was away for all of them begins a generation although nothing may be lost.
