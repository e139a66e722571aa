# The fixes for slow rejoins, rollbacks, late fences and new hosts

It is of 7c78330, on real processes, and reviews the changes since aa0248a. It was a short review. No fix was found to have made anything worse.

## What broke

| Script | What happens | Showed |
| --- | --- | --- |
| `undrain-counts-a-vm-twice` | A VM lands on another of the drain's hosts, which is then undrained. The drain says 1 of 2 moved, with one VM in the cluster. It did so before the fix too | 3 of 3. Not with `--control` (1 run) |

## What held

| Fix | Tried | Result |
| --- | --- | --- |
| Keys in slices | 40,000 keys. A spoiled erasure at key 4, 9,990, 10,010, 25,000 and 39,998, and a joiner with an empty disk | 5 of 5 copies were refused, and each member then had the right keys |
| | Sound copies, under puts and erasures | 3 of 3 were accepted |
| | A paused member that is sent 30,000 keys with a spoiled erasure. Once the file also had a record that cannot be parsed | 2 of 2 were refused, with no crash |
| A rollback's time | `revocation lift`, `migrate` and `drain` wait through a rollback. Their link returns before it is found, just after, or 3 s later; with and without 300 ms of delay; in a first and a second rollback | 30 of 30 were refused, in 10 clusters |
| A late fence | Removal and then fence (2 hosts); fence, removal and fence; the same after a restore; each host's return | As api.md says. The VM ran once, and kept its write |
| The agent's restart | 10 restores, with two hosts that the backup lacks, under 33,000 scrapes of metrics | 20 of 20 came back. No descriptor leaked, no scrape hung, and no name was given out twice |
| | `controller-pauses-as-it-sends-a-new-host-back` | 0 of 6 clusters |
| The longer wait | `vm create` as the controllers of a restored store start | 3 of 3 worked, within 8.1 s |
| The drain's count | After the VM has landed: cancel, undrain of the source, deletion, and a fence | None counted twice. The last two now end with 0 of 0, where they said 1 of 1 |

## Runs that failed

- The script for drains lacked a flag once, and in 10 runs its drain had ended before the step under test. It was mended.
- The Python of the script for slices crashed as it shut its cluster down, after its last check. Its load thread was still calling.

## Leads

- A slice has about 2,048 keys, so a comparison makes about five times as many round trips as before. Over a long link, a store of
  middling size may rejoin more slowly than it did. This was not measured.
- A late fence still lists a voter again if that was removed without a fence and has yet to be replaced. That is documented, and was not tried.
- The fixes for the hidden handover, the guest's signs, the tiny cap and the VM named twice were only read.
