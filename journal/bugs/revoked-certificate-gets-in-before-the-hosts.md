# After a restore, a revoked certificate got in before the hosts

**How it showed.** An operator's certificate was revoked after the backup. All hosts were well, but a thief who kept calling
reached the restored store before they did, and changed the cluster. A tester of the fixes to security found it.

**Cause.** Only hosts keep the revocations that the store has lost, and calls were served as soon as the store was read.

**Fix.** For its first 8 s, a controller makes no change until most voters have attached or, after a restore, half of the hosts
have reported. A host's lost revocations are made again before it is welcomed, and a waiting call's certificate is checked
again. [What is left](revoked-certificate-works-until-a-host-attaches.md) needs every host that knew to be late or away. A
tester broke the first form of this fix in three ways: it missed an old disk, one host that had never heard ended the wait, and
a slow store kept starting the 8 s again.

**Test.** The script of this name, `revoked-certificate-gets-in-on-an-old-disk`, `stale-host-lets-a-revoked-certificate-in` and
`slow-store-takes-no-change-after-a-restore`.

**Cost.** While most hosts are away, changes wait for up to 8 s after a controller starts.

The second form let fences through at once, and a fenced host counted as heard. Another tester showed that
(`revoked-certificate-fences-before-the-hosts`), and fences now wait too.
That tester also used the 8 s up by pausing the controller (`paused-controller-lets-a-revoked-certificate-in`). A pause no longer counts.
