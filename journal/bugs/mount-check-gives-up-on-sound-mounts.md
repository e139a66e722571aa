# The check of two mounts sometimes gave up on sound ones

**How it showed.** `MountCheck.PassesSoundMounts` failed once in CI, under ThreadSanitizer, after 60 s. One side had no findings, and the other waited out its patience.
An operator would have been told that the other host had not answered.

**Cause.** A host that won a file then looked for the other's report, and took one to mean that the other had ended the race at an earlier file.
But between that win and the look, the other could lose the same file, win the next, reach the hundredth change of winner and report.
The slow host then stopped at 99 changes, and a race that was cut short gives no verdict.

**Fix.** A host stops early only if it wins a file after it has seen the report. On sound mounts it cannot, since the other has tried every file up to the last.

**Test.** `MountCheck.PassesAHostThatIsOvertakenAtTheEnd` holds one host up at that point. Without the fix it fails as CI did, after 60 s.
With it, all of `MountCheck` passed 240 repeats, six at once on two cores.
