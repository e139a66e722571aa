# Two drained hosts of seven were switched off, and nothing moved

**How it showed.** Six hosts of seven were cordoned. That left three voters, two of which were then switched off. A tester of
the fixes to the voters found it.

**Cause.** The voters shrank so that the uncordoned ones would be a majority, which a single one cannot be.

**Fix.** They shrink only if two or more hosts have no cordon.

**Test.** The script of this name.
