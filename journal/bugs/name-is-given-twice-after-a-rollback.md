# A name was given twice after a rollback

The store came back on an old disk, and the hosts that could show this were away. The name of a VM that the store had lost was given
to a new one, and two VMs of that name ran. A review found it.

A VM that was down waited for a majority of the voters, but a creation did not. Nor did anything make the voters hear of the first VM.

In a new timeline a creation now waits for that majority. A new VM first starts once a majority have synced its record, as
[one that moves](most-voters-miss-a-migration.md) does. Voters used to be replaced at once while there was no VM, after which the
old ones would have missed the first. That shortcut is gone.

The reproduction of this name shows it. So do `ANameIsGivenOutInANewTimelineOnlyOnceAMajorityHaveAttachedOrOnAnOperatorsWord`,
`ANewVmStartsOnlyOnceAMajorityHaveSyncedItsName` and `VotersAreReplacedOnlyByTheirOwnMajorityEvenWhileThereIsNoVm`.

**Cost.** A first start takes a round of the voters. While most are away, a new VM waits. `--name-is-new` skips both waits, so a VM
that is created with it while most voters are away is one that [they cannot show](removed-voters-come-back.md).
