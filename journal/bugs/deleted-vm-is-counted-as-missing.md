# A deleted VM was counted as missing

**How it showed.** `BatonVmsMissing` went on firing for a VM that was being deleted, and pointed to an empty list. A tester of
the clients found it.

**Cause.** The count ignored deletions, and the list did not.

**Fix.** The count leaves them out too.

**Test.** The script of this name.
