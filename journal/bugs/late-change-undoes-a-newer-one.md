# A request that arrived late undid a newer change

A command got no answer, and the operator then asked for something else. When the first request arrived after all, it
created a VM that had been deleted, drained a host that was back in use, resumed a paused drain, or put an old cap back.

Only the calls that destroy something said what their senders had seen. And `Cluster.etag` named the generation alone,
which does not change in a rollback that no host has shown yet.

Every change now takes an etag, and the command line always sends one. A receipt lists what its call decided, even if
that call changed nothing. A request is refused if a receipt that is newer than its etag decided the same thing. The
deciding call also writes one of 256 keys, which the other compares, so the store itself orders the two. The planner's
own writes refuse nothing. The etag names its timeline and its time, so it is refused once the store has lost that
moment, or once the receipts since may have expired.

The script of this name shows it for eight commands. `tests/control/late_request_test.cc` has a test for each rule.

Each command makes one more read, and of two commands that set the same thing at once, one may be refused. A request
that is overtaken by 400,000 others has no such order. At first [the etag was optional](late-call-without-an-etag-lifts-a-newer-cordon.md).
