# The runbook revoked a member's new certificate

**How it showed.** The runbook said to give a member a new certificate, and then to revoke the serial number in its file. That
was the new one's, and the thief kept the store. A tester of the operator's tools found it.

**Cause.** The steps were in the wrong order, and issuing a certificate overwrites the old.

**Fix.** The runbook has the number noted first, and says what to do if it is lost.

**Test.** The script of this name, which takes the order of its steps from the runbook.
