# What the independent tests of 0.2.0 and its fixes left untried

Each find of theirs has a test, and a file in [bugs/](../bugs/). These leads have neither.

## The record of clients' requests

13 runs on c933c25d (seeds 9201 to 9213), judged by 68 rules, lost no confirmed write and ran no VM twice. Two had a rollout while hosts died and were fenced, and controllers,
the store and the storage failed; only two real guests moved live in those. Four promises broke: two by a drain's counts, since fixed, and two by
[a destination's failed mount](../bugs/destinations-failed-mount-keeps-a-vm-down.md). The record cannot judge most of the 239, among them those on adoption, renames, rollbacks, revocations and metrics.

38 more runs of `scripts/record` on 0ac9812a, with 90 rules, also lost no write and ran no VM twice. 18 were clean. The rest showed three new bugs, known ones,
probable overload, or three new rules that were wrong and were corrected.

27 more on 73016ab8 (seeds 910901 to 910926, and 910931) ran no VM twice, and 19 were clean. Three had a rollout of real and simulated guests under faults, and held. A second checker found two bugs in them,
since fixed. Of the eight others, one broke a wrong rule, one showed bugs of 0.2.0, one had a needless `vm_restarted`, and five were of new mixes that the rules cannot judge. In those, every lost write followed a `vm recover`.
No cut by Baton reached a fence, probably because the recorder kills a hung host's agent first, which wakes its guests.

18 more on f59ee024 (seeds 920001 to 920018), of all 11 mixes, lost no write, ran no VM twice and found no new bug. 13 were clean. Four had a rollout, which moved 20 real and 105 simulated guests through 16 fences.
Two of those did not end, because operators had left obstacles, which the rule ignores. A third broke a wrong rule. One run had a real guest pause for 106 ms of 100, at a load of 100, and one had 0.2.0's raw log lines.
At least 12 timeouts of `RestartVm` were not traced. The only later change of the programs undid [a fix of caps](../bugs/cap-is-taken-for-a-distant-links-rate.md).

## Seen once

- `vm_restarted` was logged for a VM that had never run, when its agent was killed just after it was allowed to boot.
- A legacy source under a cap failed five attempts with `legacy_regrowth`. A writer beside a livelocking guest on one host failed as `stalled` in 1 move of 8.
- `RestartVm` went unanswered for 10 s on slow storage. A repeated `rollout start` with its hosts in another order was refused.
- In a `--config` file, `rack = []` selected every host, and `at-once = 0` counted as given. `host label --set` accepts curly quotes.
- A drain starts another migration of a hung QEMU before an operator can cancel the last and restart the guest. The manual says to pause the drain, but the refusal does not.
- A link that was reset as the source's process was killed gave a false `protocol_error`. It did not recur in 150 moves with such a reset and kill, and reading the code found no cause.
- 5 of 43 faulted handovers rebooted a guest whose source was unharmed. Each killed the destination 3 to 6 ms after the grant, which fits [the time between its claim and its run](../claiming-before-running.md). None was traced.
- A guest that wrote after its mount had died was paused eight times.
- After a `chmod` of its kernel, the move of a guest of 0.2.0 costs one or two undone pauses.
- Twice, at loads of 360 and 670, hosts took over a minute to report after the store had been created anew or restored.
- A real guest rebooted after its renamed destination's old name was fenced. So did a paused one of 0.2.0 that was adopted after a restore.
- A real guest stayed paused when its source's agent restarted while the destination's mount was down.
- A hung VM whose migration waits for its notice is shown as `migrating`, and its note advises a restart that is refused.
- After the restore of a backup from before a rename, a stopped guest stayed `unknown`. A migration that had just completed showed 0 bytes sent.
- With 0.1% loss and a round trip of 20 ms, tenants kept under 0.45 in 4 runs of 4, and in 2 of 4 on 0ac9812a. With the drain begun later they kept it all, so TCP's start may inflate the baseline.
- A host's power was cut, and it was not fenced in the 5 s for which it was off.
- `RealGuest.MovesBackAndForth…` failed once under load, and then passed 431 times.

## Suspected

- A swap disk is never synced, so a failed flush in a pause may keep its guest from moving until it restarts.
- After a restore, a failed host's hold from an older rollout may hide a newer lease.
- A killed destination's writes on hung NFS might land after its reported end has let the guest restart. A policy that cannot be written beside its VM is not tried again.
- After a rename with a reboot, a VM's note offers only a fence of the old name. An accepted `vm end` does not follow a rename.
- A guest that powers off during its host's rename may boot. So may a recovered, stopped one on an agent of 0.2.0 that joins later.
- A controller of 0.2.0 may take the end of a worker's work for a renewal, and leave the host held.
- An outage of the controllers past half the deadline may end a legacy migration after one try.
- An upgrade of the package restarts all of a machine's programs at once.
- Some scripts, such as `deleted-vm-blocks-a-drain`, assume that they act within a device's load of a few seconds.

## Not tried

Packages under a real systemd, NFS, VLANs, KVM, and a stock distribution as a guest.
