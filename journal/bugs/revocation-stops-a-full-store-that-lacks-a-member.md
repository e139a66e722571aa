# A revocation stopped a full store that lacked a member

**How it showed.** A store was full, and one member of three was down. A certificate was revoked, and nothing answered until the
third came back. A tester of [the fix that caused it](restarted-member-makes-a-refused-put.md) found it.

**Cause.** A member gave up its identity if any clearing of an alarm was still to be replayed. In a store that stays full, one
nearly always is.

**Fix.** It does so only if a put, or the grant of a lease, lies before that clearing.

**Test.** The script of this name.
