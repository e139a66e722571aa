# A bad bit in a page's length kept restarted members out

**How it showed.** A page of the leader's database overlapped the next. The leader served on, and each member that was sent that
file crashed. A tester of the operator's tools found it.

**Cause.** The check of the file asked only that a page ends inside it, and read only three buckets.

**Fix.** It reads every bucket, and no page may be part of two.

**Test.** The script of this name.

**Cost.** The check keeps 16 bytes for each page.
