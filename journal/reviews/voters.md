# Review of the later fixes to the quorum of hosts

Covers bf07a1d, 6082109, daaf767, 65f6542, ef5c972, 19cc5f1 and 8ebc9f7, as merged in 91b55d4. Each failure showed on real
processes at least twice, and not in its control run.

## What broke

| Script | What happens | From |
|---|---|---|
| `removed-voters-run-a-vm-twice` | Four paused hosts of five are removed without a fence, and one rejoins and is sent a VM. After a rollback the VM runs twice | ef5c972 |
| `removed-voters-give-a-name-twice` | The same with two hosts of three, and a creation. Two VMs of one name each confirm a write | ef5c972 |
| `old-agent-votes-without-writing` | An older agent with a full disk counts as a witness, and after a rollback a VM runs twice. The older controller would have waited, since that agent does sync when asked. It needs the older programs | bf07a1d |
| `last-voters-are-removed` | Both hosts of a pair are replaced in turn. No removal is refused, and no VM starts or moves until the removed hosts are fenced and removed again. The same for a fleet of one, or of three that are all off | left open by ef5c972 |
| `cordons-leave-three-voters` | With six hosts of seven cordoned, switching off two drained ones stops drains and creations | ef5c972 |

## What held, in one run each

- A pair with one host dead and given a VM, two hosts added, and three controllers: 224 migrations and 81 creations and deletions
  succeeded, before and after the pair were drained and removed.
- A move from a pair to a third host, and then a rollback with that host away. The VM ran once, whether its source was wiped or fenced.
- A rolling upgrade of the store, two controllers and three hosts, with migrations, creations and a drain after each step.
- Peers with the one-time acknowledgment, at one end and at both, with most voters paused for 8 s. The guest ran on, and then moved.
- A voter whose disk became read-only did not keep a fenced host's VM down, in a fleet of four.
- Fenced voters that were removed with VMs that had no room: through a controller's restart, a drain, and a restore. After a restore
  such a host is not awaited, so its VM is called missing even if the host had come back and runs it. Nothing starts it unasked.

## Tests that were changed

- **`NoMajorityIsAwaitedOnceEveryOtherHostIsFenced`: as strict.** The removal is now expected to be refused, and all three checks of
  recovery remain. It no longer covers a voter that was removed without a fence; the rule for that changed on purpose.
- **`tests/spin/quorum.pml`: as strict.** The assertion is the same. Removing owners adds behaviours. The new term of `have_witnessed`
  and the new `has_heard_all` change nothing unless `RETIREMENTS` is set. But the model is behind the code: it lacks the pair rule of
  8ebc9f7. With that rule added, it held for `HOSTS=3 KNOWN=2` with a lost disk, with two fences, with migrations, and with a retirement.
- **Its bounds: as strict.** Three searches and one mistake were added, and none was removed or made smaller. Those with retirements have
  no migrations, no creations and at most three voters, so they cannot show the first two failures.
- **The puppet hosts: as strict.** `old` is off by default, and they then answer as before. The simulator's liar also still takes the same path.
  An `old` puppet has no disk that can fail, so it cannot show the third failure.
- `failed-sync-is-never-repeated.py` no longer depends on its fix, as its journal entry says. `RepeatsASyncThatFailed` is that fix's test.

## Leads left

- Four searches with retirements or the pair rule, together with migrations, did not finish in the time given.
- `needs_fence_to_remove` reads other hosts and VMs, but the removal's write is conditional only on its own host.
- In a pair, each new VM or attempt begins the round afresh. Steady load might starve a destination on another controller. It did not here.
- Not tried: fleets of over 30 hosts, agents from before there were voters, and the promise checker's random faults.
