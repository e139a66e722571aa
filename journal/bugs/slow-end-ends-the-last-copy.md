# A `vm end` that waited for a paused controller ended the last copy

**How it showed.** Two copies of a VM ran after a restore, and one controller of two was paused. `baton vm end` of the unrecorded
copy waited 2 s for that controller. Meanwhile another operator deleted the recorded copy, in order to adopt the other. The first
command then ended that one too, with its confirmed write. A tester of the command line found it.

**Cause.** `vm delete` and `vm recover` say how long they have waited when they read an etag. `vm end`, `vm adopt` and
`vm recover --all` take theirs from a list, which had no way to say so. They got the etags of the moment of the answer.

**Fix.** `ListVms` takes `waited_ms`, and those three commands read each page as the others read a VM. A copy's etag is then from
before the calls that operators made during the wait. It fits nothing if the recorded VM or its host has changed since the first
of those calls, or if the store may have been restored during the wait.

**Test.** The script of this name shows `vm end`. `tests/control/restore_test.cc` has a case for each of the other two.

**Cost.** A new field, which an older controller ignores. A page that is slow to come is read again. These commands now share
[what is left](slow-delete-ends-the-adopted-copy.md) of the way in which a wait is counted.
