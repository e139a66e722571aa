# What was taken from the work that CI refused

CI refused the work that followed 0ce8a3db, on four reproductions that had just passed. It is commit 999f4dd0, in the history by a merge that takes none of its changes. It mixes fixes with
speed work and with journals on the guests' storage, for which 4 of 8,000 simulated seeds failed. To land it whole would have brought those failures and two new ways to lose data. So each fix was taken by itself.

**Taken, with their tests**

- [A busy store called itself damaged](bugs/busy-store-called-itself-damaged.md), and [a stale mirror took the planning](bugs/stale-mirror-takes-the-planning.md).
- [Failing migrations did not halt a rollout](bugs/failing-migrations-do-not-halt-a-rollout.md), [a drain blamed a lack of room](bugs/busy-planner-blames-a-lack-of-room.md), and [an uncordon overlooked a cordon](bugs/lift-overlooks-a-cordon-just-ahead-of-it.md).
- [A new source spoiled a pause](bugs/new-source-is-not-told-to-be-quiet.md), and [a spinning device was called hung late](hung-devices.md#spinning-or-blocked-in-the-kernel).
- Easy VMs were starved by [short pauses](bugs/pauses-in-a-row-starve-an-easy-vm.md), and [tenants got the wrong share](bugs/tenants-get-the-wrong-share.md).
- Three wrong judgments of a pause: [a wait for the link](bugs/wait-for-the-link-counts-as-regrowth.md), [padding](bugs/padding-keeps-a-heavy-pause-from-fitting.md), and [a queue on the way back](bugs/lost-pause-strands-a-busy-guest.md).

**Left there**

- Journals on the storage, and the end of the wait for voters.
- At first, all speed work. [Placement in runs](keeping-sources-apart.md) and [slow devices first](the-tail-of-a-drain.md) have since been ported.
- The change to redirections. It showed no gain in four runs, and made one simulated case of twelve worse.
- The fix for easy VMs under [a rack's cap](bugs/racks-cap-holds-up-an-easy-vm.md). It was taken, and undone since it starved others.
- More time for a store of over a million keys to start and to be listed, which has no test.

**Bugs that it found and left** are in the README's known issues, where they can arise without its features.
