# A store member that was cut off raised no alert

**How it showed.** A firewall cut one member off from the other two. `BatonStoreMemberDown` never fired, so nobody knew that the
store had none to spare. A tester of the operator's tools found it.

**Cause.** The alert asked only whether etcd was up, and it was.

**Fix.** It also fires for a member that has no leader.

**Test.** The script of this name.
