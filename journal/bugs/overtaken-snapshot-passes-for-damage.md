# A snapshot that etcd had ignored passed for damage

**How it showed.** A review of the store's later fixes found it by reading, and the test then showed it.

**Cause.** etcd leaves a database that it was sent and did not need. That was checked against the file `erasures`, which by then lacked
the erasures that had been compacted away. So a sound member called itself damaged.

**Fix.** Such a file is skipped once the member's own database has overtaken it. etcd never switches to it then.

**Test.** `ReplayTest.ADatabaseThatWasSentCountsOnlyUntilItIsOvertaken`.
