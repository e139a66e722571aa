# One dark data connection stalled a migration until its deadline

**How it showed.** One connection of a link stopped passing packets, as when one of several equal routes fails. The
transfer was neither resumed nor retried.

**Cause.** Only pings showed that a link lived, and they go by the control connection.

**Fix.** A data connection whose bytes have gone unacknowledged for 4 s fails (`TCP_USER_TIMEOUT`), and takes its link
down. The attempt then resumes on a new one. A slow connection is kept, since any acknowledgment counts as progress.

**Tests.** `one-connection-goes-dark.py`.

**Cost.** A relay that acknowledges bytes and then drops them is still not noticed before the deadline.
