# An independent review of the fixes for garbled logs, accepted losses and copies with no witness

The reviewer wrote none of these fixes. "Read" means that the attack was followed through the code, and not run. A name with hyphens
is a script that shows the bug. No attack lost a confirmed write. Two stopped the store in ways that were not known, and the fixes caused neither.

| Fix | What was tried | Result |
| --- | --- | --- |
| Copies that need a witness | 303 rounds of kills, pauses and defragmentation, in stores of three and five, nearly all ending in a power cut. With repeats, 411 cuts caught a copy uncompared, and 99 rounds lost a disk | No copy lacked a witness. All members served again within 14 s, except in one round with garbled logs |
| | Two members are uncompared, and the third restarts with its disk | An older bug: it joins them, and they give up in turns for over 2 minutes. `three-joiners-keep-the-store-down` |
| | The same, and its disk is lost | It waits for `--accept-data-loss`, as documented |
| Garbled logs | 259 garbled ends that the script appended in those rounds | Held, except once: one log passed for cut, so the garbled ones did not count. `--accept-data-loss` started the store, with every write |
| | Garbage in one sector inside the last entry, on two disks of three | A gap in the fix: both pass for damaged. `garbled-sector-inside-an-entry-stops-the-store` |
| Accepted losses and padded logs | 39 losses accepted in a row, in stores of one and three, with every log cut. Some had a lost disk, and most had up to three power cuts in the first seconds | Held. Every member returned with every key that its database had |
| Revocations that are lifted | 19 rounds: list one on a member, restart all, lift it, and often cut the power | The store always returned |
| No retries in gRPC | All of these runs. Read: the supervisor's calls and the backup's | Held |
| Upgrades | In four of the 17 runs, each restart drew the older or the newer program | Held |

A power cut here is a kill, so nothing that was written but not synced was lost. A guest wrote throughout. In seven runs every member was
checked for every confirmed write and erasure of a second client: 143,844 keys, none wrong. That client kept up its load in only three of
them. In the ten other runs it failed, by a mistake in the script or a crash in Python's gRPC, so they show only that the store returned.

## Tests that were changed

These were read. `rig/bad_erasure.py` has a step split in two, in the same order. In `replay_test.cc`, `ABadBitInTheLog…` gains three checks, and
`NoDatabaseContradictsItsLog…` keeps its rounds and checks, and gains one. The other tests are new, and `open.txt` gains one bug. Nothing is less strict.
`bad-copy-founds-with-no-witness` was run: it shows its bug on the older programs, and passes now. No test shows reliably that retries are off.

## Leads

All were only read.

- If the power fails while a log is padded, a part of the padding may be left. The next start adds no more, so joiners could replay the log, lack keys and stay out.
- After an accepted loss, `set_aside` discards a live copy whose log is cut if a kept one exists. The store then starts from the older copy.
- A member with a garbled log is not marked incomplete as it joins. Its new copy can vouch once it is longer than the old, before it has what that may have lost.
- If the only member that lists a revocation is replaced by a machine without the file, the others take that for a lifting.
