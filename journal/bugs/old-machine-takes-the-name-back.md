# An old machine took its name back

A backup had a host as fenced. After the restore the machine that had been replaced got the name, the one that ran the
VM was called a clone, and a recovery started the VM again. In seed 87170710 a clone took a live host's name in the same
way, after a rollback.

A fence freed the name for any machine, however old the fence was.

A fence from an earlier generation now admits no agent. In a new timeline, an earlier fence admits only the same machine
until a rollback has been ruled out. And while a refused agent says that it holds VMs, nothing is recovered.

The reproduction `old-machine-takes-the-name-back` shows it, and so does
`AFenceFromTheBackupFreesVmNamesButAllowsNoRecoveryAndAdmitsNoAgent`. The simulator again keeps clones running when an
old fence comes back.

A host that came back from a fence after the backup must be fenced again before its agent gets in. Its VMs run on
meanwhile.
