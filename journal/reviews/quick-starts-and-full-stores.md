# Review: the wait for new hosts, an agent's quick new start, and a member's restart after a quota alarm

A tester who wrote none of it read these fixes, and tried them on real processes, beside the programs from before them.
Nothing lost a confirmed write or gave a wrong answer. Two fixes cost more availability than their entries said, and one script was flaky.

## What broke

- **A restarted agent that holds VMs never attaches if a call takes over 2 s.** This is new. It showed with a dead first name server (1 of 1 run; old
  programs 0 of 2), and with round trips of 0.9 to 1.6 s (4 of 4 hosts; old programs 0 of 4). Its guests' writes are not confirmed meanwhile.
- **A revocation stops a full store that has one member down** (3 of 3; old programs 0 of 3). The cost was recorded, but it holds for as long as the store is full,
  since the alarm is cleared every 10 s. With all three members up, the store was founded anew in 4.6 s.
- **`long-listing-uses-up-the-wait-for-hosts` could not tell in 2 of 5 runs,** and 1 of 3 shortened copies failed in the same place. The rig took a controller for ended
  while its threads held its ports, for 10 to 30 ms. With a rig that waits for the last thread, it passed 6 of 6.

## What held

- 60 new starts of agents after 20 restores, with disks frozen for up to 4 s, and most with a SIGTERM within 0.4 s. Each agent that was signalled ended, and each other attached.
  Every VM kept its process and its last confirmed write. No disk processes or zombies piled up.
- 157 rounds of random alarms, clearings, puts and erasures, each followed by a revocation at one to three members. Each time, all three had the same keys and revisions,
  with every confirmed put and erasure. No member was found damaged.
- A restarted controller served over 2 Mbit/s with 10,000 receipts, and over 10 Mbit/s with 40,000.
- The other five new scripts passed 40 of 40 runs, 35 of them on one core of a busy machine. Their controls were not run.

## Read, but not tried

- A position is confirmed only once it is synced, and a rollback goes on record before its witness is told to start again. So the shorter wait seems to lose no vote.
  No power cut was tried just after such a start.
- An agent that has a run has always hung up after about 2 s, so a slow lookup should keep it from attaching again too.
- A large fleet whose agents all restart while they hold VMs. Each now calls every 2 s, and nobody has measured that.
- `restarted-member-makes-a-refused-put` needs its alarm to stand from its probe until its refused put. On a much slower machine, the clearing after 10 s could come between them.
