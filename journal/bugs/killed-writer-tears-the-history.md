# The checks crashed on an event that a killed process had left half written

**How it showed.** `scripts/audit --restores --seed 732011` ended with a `JSONDecodeError`. The workloads share its readers, so
this could have failed any of them. A tester of the clients found it.

**Cause.** The kernel ends a killed process's write between two pages, and the next event then shares that line.

**Fix.** The readers leave out an event that ends just at a page's end, and is followed by another. Any other damage is still an
error.

**Test.** `tests/workloads/test_history.py`.
