# A member on a new machine let a revoked certificate in

**How it showed.** A client's certificate was revoked on every member, and one member's machine was then replaced as the runbook said.
The thief took a backup through the new one. A tester of the runbook found it.

**Cause.** The list is a file on each machine, and nothing carried it over.

**Fix.** A report has its member's list. One that joins or founds has its etcd refuse all that the others list too, and warns if its own file lacks
any. It does not store them or pass them on, so a line that is taken out of every file [ends](lifted-revocation-lives-on-in-a-joiner.md). The runbook now says to copy the file.

**What is left.** A controller on a new machine, and a store whose machines are all new, still depend on that copy. So does
the new member's port for reports ([why](joiner-removes-a-member-with-a-new-certificate.md)).

**Test.** The script of this name.
