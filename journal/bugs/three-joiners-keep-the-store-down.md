# Three joiners kept the store down

**How it showed.** Two members restarted while the third's supervisor hung. The third was then restarted, and joined them. All
had every write, but none served for the two minutes that were watched. A tester of the fixes to the store found it.

**Cause.** A joiner compared its copy only with a member that serves, but joined through any that had a leader. Each gave up
alone, and joined the other two again.

**Fix.** Most such joiners now [serve by their old copies](joiners-keep-each-other-from-serving.md). For the rest, a member that has seen all the others
wait or join does not join until it sees one serve. So the joiners give up for good, and the best disk founds the store.

**Test.** The script of this name, `three-joiners-with-no-old-copies-keep-the-store-down` and `MemberRules.AStoreThatWasSeenToHaveOnlyJoiners…`.

**Cost.** Such a store is still down until its joiners give up: 20 s, or longer if they have given up before.
