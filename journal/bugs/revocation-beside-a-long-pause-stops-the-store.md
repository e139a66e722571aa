# A revocation beside a long pause stopped the store

**How it showed.** One member of three was down and was revoked, while another was paused for a minute. The two sound members
never served again. A tester of that fix found it.

**Cause.** [The restart](revocation-beside-a-pause-stops-the-store.md) waits only 20 s. Its etcd then had no quorum, could not
answer, and was given up after 20 s more.

**Fix.** For an etcd that has kept its identity, that time counts only while another member has a leader. No tester has tried
this fix.

**Test.** The script of this name.
