# One full disk kept a fenced host's VMs down

One voter of three had a full disk, and another died and was fenced. Its VM was given to a sound host, and stayed `starting` with no
reason, although a fourth host could have voted. A tester found it.

There were three causes, and each has its fix:

- Each position needed a new file. Now two files take turns and keep their blocks, so a full disk still votes. The reproduction
  `full-disk-blocks-a-fence` shows it.
- Nobody knew that a voter could not sync. Now each is tested after 10 s without a round, and one that takes over 3 s is the last to be chosen until it answers. That
  covers disks that are read-only or hung. The model already lets any voters be chosen. See
  `AVoterWhoseDiskHasFailedIsReplacedBeforeItsVoteIsNeededAndVotesAgainOnceRepaired`.
- A VM gave no reason while most voters were up. Now it and `baton cluster show` name those that are missing, and say why. See
  `AVmThatWaitsForAVoterWhichIsUpSaysWhichAndWhy`.

**Cost.** One more sync on each voter every 10 s, while no VM moves. Of only three hosts, one that cannot write at all and one that is dead still leave no majority. A
file system that copies on write may need room even to overwrite a file.
