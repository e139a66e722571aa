# The right disks ran a VM twice after an unproven rollback

The store was on an old disk, and no host could prove that, since their positions' signer had been revoked. A VM
migrated. When the right disk was back, it was started again on its old host.

A host that dissented was given records to act on, but no position. So nothing showed what it had done.

Such a host is now kept out until a majority has outvoted it. It is then given records and positions like any other.

The reproduction `right-disks-after-an-unproven-rollback` shows it, and so does
`AHostWhoseProofCannotBeCheckedKeepsItAndHasNoVote`.

The host is unreachable meanwhile, and its guests' writes wait.
