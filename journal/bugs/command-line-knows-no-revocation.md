# The command line calls a revoked controller (open)

**How it shows.** A server with a revoked controller's certificate, at an address that the command line dials, is sent its calls. 0.2.0 listed this as a limit.

**Cause.** The command line keeps no state, so it could hear of a revocation only from the server that it is checking.

**Why it is not fixed.** A list kept from earlier calls would not cover a first call. Asking a second controller would fail in a cluster of one, or with the others down. What remains is a file that
is copied to every operator's machine by hand, or proofs that expire within minutes and need a signer that is always up. Neither was built. Replacing the authority shuts such a server out.

**Test.** `test_the_command_line_sends_nothing_to_a_revoked_controller`, in `tests/security/test_open_gaps.py`, is expected to fail.
