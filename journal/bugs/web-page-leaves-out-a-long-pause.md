# The web page left out the pauses of failed migrations

**How it showed.** A tester of the monitoring found it. A handover of 3.6 s that ended in a failure fired `BatonPauseOverBudget`, and the page said "0 over budget".

**Cause.** It asked only for completed migrations.

**Fix.** It asks for failed ones too. Those with no pause count toward the 1,000 that it reads, so it may show fewer.

**Test.** The script of this name.
