# Retired hosts stayed voters for good

Two hosts of three were drained, switched off and removed, as the runbook says. They stayed voters, and after the next restart of a
controller a VM whose host rebooted waited for them. So did the old name of a renamed host in a pair. Two testers of the runbook each found it.

Voters are replaced only by their own majority. Drained hosts kept their votes until they were off, and then it was too late.

- Cordoned hosts now hand over their votes while they are up, until the others are a majority, or only three voters are left.
- The last voter that has not been removed takes over by itself. That covers a pair. [It once covered more](removed-voters-run-a-vm-twice.md).
- Any other removal that would leave a voter which cannot be replaced is refused, and asks for a fence. So is one while a majority is awaited.
  A host that was removed is therefore no longer awaited in a small fleet.

At first the last voter could take over while a move awaited the others, or while a host that did not vote remained. The model ran a VM twice in both cases
(`ANY_VOTER_RETIRES` in `tests/spin/quorum.pml`), and holds with the rule above (`RETIREMENTS`).

The reproduction `retired-hosts-are-awaited` shows it, and so do the `RetirementTest` tests.

**Cost.** There are fewer voters while most hosts are cordoned.
