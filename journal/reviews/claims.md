# Review: claims, and the promises on 0.2.0

By a tester who wrote none of that code, on ff921014. It was aimed at plain use and single faults, by reading and on real processes.
No way was found to run a VM twice, lose a confirmed write or end an only copy. Six ways were found to stall a VM or give a wrong reason.

## What was found

The existing tests on real processes failed the storage for every host at once. The simulator fails one host's mount, but mends it before it asks
for progress. Most of these needed one mount that fails and stays so. Each has a test in `tests/storage/folder`, which failed before the fix.

| Fault | What happened | Fix |
| --- | --- | --- |
| A destination's mount is read-only | It only read before it accepted. So a drain sent it the VM, which could then confirm no write | A host's first read also writes a draft, with no sync. A mount's flags would not show a server that refuses writes |
| A destination's mount fails during precopy | The same, though `faults.md` said that the migration would wait | It gives no turn to pause unless the storage has answered in the last 2 s, and drops its copy after 5 s |
| A fenced host's VM is placed on a host whose mount has failed | It stayed down beside sound hosts. Such a host is often the emptiest | After 20 s that is a failed start, if the VM has yet to run there |
| A VM dies on a cordoned host | The store could give it away before its end was on the storage. The new host was refused, and the note suggested a fence | A host asks to recover only once the end is written |
| A host restarts without its mount while its VM is being deleted | The deletion waited, with no reason shown | Every VM of a run that is not yet listed shows the storage's error |
| An agent starts while no controller runs | After 5 s it logged that the storage did not answer, though it had made no call | That time counts only once it has a run |

Two first tries were wrong:

- The destination first read again when the record was armed. But a small VM with a slow device is armed at once, seconds before its pause.
- A start first gave up after 5 s. Three tests on GlusterFS then failed: a restart of the server sent a new VM to another host than the one named.
  An outage of over 20 s still can, as any failed start does.

## What held

- **An upgrade from dec5fe2**, in the changelog's order: 3 store members, 2 controllers, 4 hosts, and 6 VMs under writes. No VM's process
  changed at any program's upgrade. While versions were mixed, VMs moved between old and new agents in all four directions, a name was
  deleted and used again, and a new host and an old one were crashed and fenced. One returned, and the other was removed. Then came a drain,
  `baton down --keep` and `baton up`. Each of about 6,900 writes was read back, and no claim was refused. The script is not among the tests,
  since it needs the old programs.
- **A source whose mount is missing, read-only or hung.** Its guests confirm writes, its drain says why it waits, it is not called safe to
  reboot, and all goes on once the mount is mended. So does a host that reboots without its mount.
- **A drain beside a host whose mount is missing or hung** went around it before the fixes too.

Renaming, and agents' restarts in each phase, were only read and left to the existing tests and the runs below. Slow storage was tried only in the simulator.

## What is left

- A mount that fails within 2 s of the pause, or just as a claim is written, still holds its VM until it is mended. The VM says why.
- By reading: a fence is copied to the storage only when a claim needs it, and a host's record keeps 16 runs. A name that was deleted while its
  host was fenced, and is used again after that host has been replaced and restarted 16 times, asks for the fence again.
- By reading: an agent that goes back to 0.1.0 leaves its claims standing. A VM that then moves from it to a newer agent confirms no write until that host is upgraded again.

## The promises

Every seed was new and ran once, the first two rows at a load of 40 to 160 on 32 cores.

| Code | `check-promises` | Audit: plain, `--restores`, `--contested` | `faults.toml` |
| --- | --- | --- | --- |
| With the first fixes | 1080100, 1080200 | **1080101 failed**, 1080102, 1080103; 1080201 to 1080203 | 1080110 |
| With all of them | 1080300 | 1080301 to 1080303 | 1080310, 1080311 |
| 32b02c45, which has rollouts and none of these fixes; at a load of 260 | **1080400 failed** | 1080401 to 1080403 | 1080410 |

**Seed 1080400 broke P23.** Four guests answered 5.4 to 7.4 s after the last heal, where 3 s are promised. Every member of the store had just
restarted. The store had no leader for a while as its second member joined, and no controller served until 5.3 s. Recoveries began within 0.1 s of
their hosts' attaching, so claims were not the delay. This is taken for the open `whole-store-and-host-restart-slowly`, made worse by the load; that is not proven.

**Audit seed 1080101 failed** `changes_are_made_once`: 270 calls had made 279 migrations. The other nine had `makes_room_for`, which the
audit did not know of. The rule now counts those apart, and demands that each name another VM that had to move, unless a host was destroyed.
The same record passes that.

## The tests that were changed with claims and the handover

| Change | Verdict |
| --- | --- |
| `tests/legacy_peer`, and the scripts of the six double runs | Unchanged. Their rig now creates with `--no-wait`, since a refused VM never runs. On GlusterFS each must also show a refused claim |
| `controller-pauses-as-it-sends-a-new-host-back` and one test of `Session` were removed | They went with their mechanism, an agent's memory of which controller to call first |
| Three `*-forgets-a-refused-agent` scripts lost an assertion | It went with the hold for refused agents. But they would then have passed with no recovery accepted. They now demand a refused claim and a running real copy |
| Eight scripts delete a VM's claims, and one incident test forges one | As strict. They are about what commands do once there are two copies, which agents of 0.1.0 still allow. Their verdicts are unchanged |
| Eight tests of `handover_test.cc` became contract tests | Stricter: every assertion is kept, and each runs on three kinds of VM |
| Mutants | None was removed. One needs a second edit to get past the claim, and two follow moved code |
| The simulator's operator excuses migrations that make room | Needed for that feature. It does not check that they had a cause |
| The simulator's checks of room | Stricter: memory and devices count too |
