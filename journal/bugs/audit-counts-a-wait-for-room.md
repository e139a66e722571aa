# Open: the audit counts a wait for room against a VM's resumption

**How it shows.** In seed 831009 a fenced host's VM was down for 11 s while no host had room for it, and `every_vm_resumes` failed. The check of the
promises found it. It is the audit's mistake, and not Baton's.

**Not fixed.** The rule should excuse the time in which every suitable host is fenced, cordoned or full. It is unchanged, and has no test for this.
