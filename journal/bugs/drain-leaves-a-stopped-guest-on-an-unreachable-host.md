# A drain left a stopped guest on an unreachable host

**How it showed.** `baton migrate` moved such a guest, but a drain waited for the host. Found by an independent test of real guests.

**Cause.** The drain, its dry run and the planner each asked only whether the host was up.

**Fix.** All ask `can_leave_its_host`.

**Test.** `AStoppedGuestWaitsNeitherForItsNoticeNorForItsHost`.
