# After a restore, a host could bring back a lifted revocation

**How it showed.** An operator's revocation was made and lifted after a backup. Once that was restored, a host that had been
away brought the revocation back. The review of security found it.

**Cause.** The mark that a lift leaves was lost with the rest, and hosts' lists had only the revocations.

**Fix.** The signed list also has the latest 500 lifts, and those are made again too. A lift names one revocation, by its time,
and undoes it only if a host's list brought it back. So the order in which hosts return makes no difference, and a name that was
revoked again stays revoked.

**Test.** The script of this name, which now lets the hosts back in both orders, and has a thief whose name was revoked twice.

**Cost.** The marks are now in every controller's mirror. Until a host with the later list attaches, the older one holds.
