# Open: three joiners keep the store down

**How it showed.** Two members restarted while the third's supervisor hung. The third was then restarted, and joined them. All
had every write, but none served for the two minutes that were watched. A tester of the fixes to the store found it.

**Cause.** A joiner compares its copy only with a member that serves, but joins through any that has a leader. Each gives up
alone, and joins the other two again.

**Fix.** None yet. To try: if all answer and none serves or founds, a member with an uncompared copy stops, and nobody joins
meanwhile. The best disk then founds the store. Until then, restart all the members together.

**Test.** The script of this name, which is expected to fail.
