# A byte order mark voided a store's revocations

**How it showed.** An independent test of the runbook saved the file `revoked` as Windows editors do. The member kept its old list, so a stolen certificate still read the store. It then did not come back from a restart.

**Cause.** The mark was read as part of the first serial number, and the error did not show what was wrong.

**Fix.** The mark is skipped, and the error quotes the word that it cannot read.

**Test.** `byte-order-mark-voids-a-stores-revocation`.
