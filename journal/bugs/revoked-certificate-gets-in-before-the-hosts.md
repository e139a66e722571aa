# After a restore, a revoked certificate got in before the hosts

**How it showed.** An operator's certificate was revoked after the backup. All hosts were well, but a thief who kept calling
reached the restored store before they did, and changed the cluster. A tester of the fixes to security found it.

**Cause.** Only hosts keep the revocations that the store has lost, and calls were served as soon as the store was read.

**Fix.** After a restore no change is made until a host has reported, or for 8 s. A host's lost revocations are made again
before it is welcomed, and a waiting call's certificate is checked again. [What is
left](revoked-certificate-works-until-a-host-attaches.md) needs every host that knew to stay away.

**Test.** The script of this name.

**Cost.** If every host is down after a restore, the first fence waits up to 8 s.
