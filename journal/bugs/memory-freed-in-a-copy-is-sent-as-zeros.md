# Memory that is freed during a copy is sent as zeros

**Found by** an independent test of migrations.

**How it showed.** A guest that freed 200 MiB as its copy began put all of that on the link, uncompressed. On a slow link it missed its deadline.

**Cause.** A page that has become zero is marked again if it was ever marked, since the process cannot know whether the agent has sent it. That put it off to the second round.

**Fix.** The agent knows what it has taken. After the first round it leaves out a run of pages that it has never taken, that the kernel says are absent, and that read as zeros.
A bitmap from the process would spare it the reading, but agents and processes of other releases require the shared file's exact size. It reads at most 4 MiB for a chunk, and then sends one page regardless.

The destination still holds the huge pages that it had allocated ahead for that memory.

**Tests.** `Pages.ThatQemuDiscardsBeforeTheyWereSent…`, and `memory-freed-in-a-copy-is-sent-as-zeros`.

**Still open.** The script passed twice, and then showed the bug on a loaded machine: 467 MiB sent, for 81 held. That is the freed memory twice, so the first round had probably taken it, which the fix does not cover. This has not been traced.
