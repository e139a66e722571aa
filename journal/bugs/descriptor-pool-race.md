# ThreadSanitizer could fail a simulator campaign

**How it showed.** Now and then it reported a race between two threads of a campaign, inside Protobuf.

**Cause.** Protobuf builds its pool of descriptors on first use, under a guard that ThreadSanitizer cannot see.

**Fix.** A campaign builds the pool before it starts its threads.

**Tests.** The `tsan` stage. No test can make it fail on demand.
