# A destination whose mount was replaced never ran the guest

**How it showed.** Its QEMU had the disk open on a dead mount, refused `cont` for ever, and the guest stayed `in_doubt`. An independent test
of the operator's tasks found it.

**Cause.** The arrived copy was taken for the only one, though a refused `cont` shows that it has not run.

**Fix.** 5 s after the grant, if the source's link is still up, the agent lets the process stop asking. So does the loss of that agent. At
the next refusal it says `never_ran`, and the source resumes.

**Test.** The script of this name.
