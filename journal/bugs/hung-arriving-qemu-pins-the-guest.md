# A QEMU that hung as the grant arrived pinned its guest

**How it showed.** The guest stayed `in_doubt`, and neither a cancel nor `vm stop --force` did anything. An independent test of real guests
found it.

**Cause.** The agent passed the point of no return without knowing that QEMU was alive, and followed the record's power only for a copy that
ran.

**Fix.** After its claim the agent pings QEMU, and says `run` only on the answer. Without one it drops the copy, and the source resumes. A
cut of the power now also ends a copy that is arriving or has given up.

**Test.** The script of this name, and `test_a_source_resumes_if_its_destinations_qemu_hangs_as_the_grant_arrives`.
