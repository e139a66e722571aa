# The failures that were known at 0.2.0

Most had been written down as limits. A fixed one has its cause and test in [bugs/](bugs/). "Impossible" means that two cases which need opposite actions look the same
to Baton; those arguments are on paper. The README lists the open ones.

| What goes wrong | State | Test, or why |
| --- | --- | --- |
| **Double runs and lost data** | | |
| A real guest reboots if its destination dies before the grant | Fixed; open between the claim and the run | [claiming-before-running](claiming-before-running.md) |
| A VM on an agent of 0.1.0 has no claim | Retired | That agent is [refused](retiring-old-programs.md) |
| A copy whose claim is refused runs on | Fixed | [It is paused](bugs/refused-copy-runs-on.md), and a real guest [needs no agent for that](false-fences.md) |
| A rollback revives a corrected adoption | Impossible | The correction is a change since the backup. Claims prevent the double run |
| An unseen rollback starts an old journal | Fixed by a refusal | [Marks](marking-before-confirming.md) |
| A second unseen rollback brings back a journal that is long enough | Fixed | [Each start begins a branch](marking-before-confirming.md#a-second-rollback) |
| A restart after a fence takes a copied storage for the original | Fixed, if a host that has the original is up as the agent starts | [Another host looks for its run](which-storage.md#what-an-id-cannot-tell) |
| A used-up quota gives a guest I/O errors | Fixed | [QEMU knows only `ENOSPC`](bugs/used-up-quota-fails-writes.md) |
| With repeated epochs, a hidden paused copy resumes | Fixed; older processes are [refused](retiring-old-programs.md) | [First tokens](bugs/hidden-paused-copy-resumes.md) |
| Zeros pass for the torn end of a lone member's log | Fixed | [Within the log](bugs/store-of-one-cuts-its-log.md), and [at its end](bugs/zeros-end-a-lone-members-log.md) |
| The store's checks miss a bad erasure or a lost write | Fixed | [One rule for each kind](guarding-a-members-database.md); [a short copy](bugs/short-copy-passes-a-disk-that-missed-the-commit.md), [an unchecked disk](bugs/paused-supervisors-disk-founds-without-a-write.md), [a lagging member](bugs/lagging-member-answers-from-a-bad-copy.md) |
| Controllers of 0.1.0 displace a put; old damage gets a checksum | Impossible | Those are the old programs' writes, which have no checksum |
| **A VM or host is ended or stranded** | | |
| A sound host is cut in a slow reboot, or with its agent down | Fixed. After a crash the cut cannot be avoided, and no power is restored, by choice | [It looks hung](bugs/slow-boot-after-a-crash-is-cut.md) |
| A lone host without controllers and storage is cut | Fixed while it answers peers; otherwise impossible behind an outlet, and not built for a BMC | [Dialling it](bugs/host-without-controllers-and-storage-is-cut.md) |
| A mount that fails near the pause holds writes | Now the rule, since [a write needs its mark](marking-before-confirming.md) | `ClaimedHandover.AVmThatArrivesAsItsMountFails…` |
| Storage that fails near the pause leaves a real guest paused | Impossible without risking a double run | [It needs a claim to resume](storage-in-a-pause.md) |
| A handover to a host that is rebooted and renamed needs a fence | Impossible without an operator's word | [A clone looks the same](bugs/records-do-not-follow-a-renamed-host.md) |
| A guest with a disk's I/O ports switched off cannot move | Open; no fix tried | [Its cache mode](syncing-disks.md#the-choice) is restored through them |
| Failing migrations do not halt a rollout | Fixed | `RolloutTest.ItHaltsOnceMigrationsKeepFailing…` |
| A lost pause strands a busy guest | Open; several fixes failed | [The attempts](bugs/lost-pause-strands-a-busy-guest.md) |
| Over 0.1% of convergent migrations are aborted | Open; not measured again | `tests/study` |
| Short queues undo pauses; 256 device processes | Open | Three scripts, which show it only now and then |
| An easy VM starves beside short pauses, or under a cap | Fixed | [Caps](bugs/racks-cap-holds-up-an-easy-vm.md) |
| A drain blocks a VM after 20 lost peers | Fixed | [Every host is tried](bugs/drain-gives-up-beside-an-untried-host.md) |
| Nothing moves while most voters are away | Impossible without risking a loss | A minority cannot show that the store lost nothing |
| After a restore, an absent host holds up recoveries and names | Impossible without risking a loss | It may run that VM |
| A VM stays down on a host that lists an unrecorded copy | Impossible without risking a loss | That copy may have writes, so only an operator may end it |
| An agent downgraded to 0.1.0 leaves claims standing | Impossible | It writes no proof that its process ended |
| A reused name asks for an old fence | Fixed | [The fence is copied at once](bugs/reused-name-asks-for-an-old-fence.md) |
| A hung QEMU goes unnoticed | Fixed | [Pings](bugs/hung-vm-is-shown-as-running.md) |
| **Hangs and outages** | | |
| A store of three does not survive a loss and a restart | Impossible without risking a loss | The restarted disk may be old |
| Hosts that keep attaching hide a dead one | Fixed | [Crowds](bugs/attaching-hosts-hide-a-dead-one.md) |
| A rollout at 40,000 hosts saturates the planner | Speed; not worked on | [rollouts](rollouts.md) |
| Cordons by rack or label starve placements | Fixed for cordons of up to 64 hosts; open for larger ones | [Scopes](bugs/rack-cordons-starve-placements.md) |
| A second storage leaves a VM paused | Fixed | [An id for each](which-storage.md) |
| NFS hides locks or claims, and keeps a dead host's locks | Fixed; NFSv3 is refused | [Trusting a mount](trusting-a-mount.md) |
| Slow or busy storage overruns a pause, or prevents one | Fixed | [The storage in a pause](storage-in-a-pause.md) |
| Hung storage calls need the agent restarted | Fixed | [A limit on each](bugs/hung-call-outlives-its-mount.md) |
| `--exec` waits in silence; a lost lease holds its host | Fixed | [Workers](bugs/worker-waits-in-silence-for-an-unreachable-host.md) |
| Tenants who cut their demand hold a drain back | Fixed; open behind others' queue | [Tenants](bugs/tenants-who-cut-their-demand-hold-a-host-back.md) |
| A value put by hand counts as damage | Impossible | It has no checksum, like a damaged one |
| Guests answer late after the store and a host restart | Open; no fix tried | [The founding](bugs/whole-store-and-host-restart-slowly.md) |
| **Pauses** | | |
| A migration's flush hides an error, freezes or pins a guest, or misses unsynced writes | Fixed | [syncing-disks](syncing-disks.md) |
| A real guest's flush overruns | Fixed for storage that is slow beforehand; otherwise open | [The prediction](bugs/real-guests-pause-is-mispredicted.md), and [what is left](bugs/storage-that-turns-slow-overruns-a-pause.md) |
| QEMU sets up taps in the pause | It costs an attempt, and no overrun showed | [Taps](bugs/qemu-sets-up-taps-in-the-pause.md) |
| A stolen core overruns a pause | Impossible on a host that does not run | `stolen-core-overruns-a-pause` |
| A dead host in the handover leaves the VM paused | Impossible | The destination may be running it |
| **Security** | | |
| An escaped guest gets all that the agent has | Fixed where the kernel has Landlock; otherwise open | [Confinement](bugs/qemu-has-all-the-agents-files.md), and [what is left](bugs/qemu-is-unconfined-without-landlock.md) |
| A host can forge claims and beats, and write any disk | Open; no fix tried | The storage would have to tell hosts apart |
| A local account's locks keep an agent out, or delay it | Fixed; open where it cannot see earlier processes | [Locks](bugs/local-user-keeps-a-changed-agent-out.md) |
| After a restore, a revoked certificate gets in | Impossible | Every holder of the revocation is lost or away |
| A host seizes a record in a restore, or lies about room | Open; no fix tried | [security.md](../docs/security.md#not-covered) |
| A stolen member's certificate; the command line knows no revocation | Open; no fix built | [The second has a test](bugs/command-line-knows-no-revocation.md) |
| A device's password shows in a process's arguments | Fixed | [SNMP too](bugs/snmp-secrets-show-in-arguments.md) |
| An operator can have credentials sent to any address | Open; no fix built | [Credentials](bugs/credentials-go-to-any-address.md) |
| Floods; refused calls are not audited; no encryption at rest; open metrics | Refusals are logged. The rest is open, with no test and no fix tried | [Refusals](bugs/refused-calls-leave-no-trace.md) |
| **Wrong answers** | | |
| A VM lands on a cordoned host | Fixed; the migration may fail instead. Open while its hosts hear from no controller | [The attempts](bugs/late-attempt-lands-on-a-cordoned-host.md) |
| A restored cell hands out a host for which it has no place | Fixed for the command line; open for a worker that asks the cell | [The cause](bugs/restored-cell-hands-out-a-host-with-no-place.md) |
| Notice is short on a host that joins later | Fixed | [Notice](bugs/notice-is-short-on-a-host-that-joins-later.md) |
| A group is together unseen; an adopted VM has no policy | Fixed | [Groups](bugs/group-stays-together.md), [policies](bugs/adopted-vm-loses-its-policy.md) |
| An overloaded planner says that a drain waits for room | Fixed | `tests/control/drain_test.cc` |
| On a slow link, a script's command is refused for its last | Impossible | [Nothing divides a round trip](saying-no.md) |
| A dry run fails where the drain would finish | Impossible for arriving VMs; open at the limit of packing | [Two cases that look alike](bugs/dry-run-fails-where-the-drain-would-finish.md) |
| A dry run and a drain pack differently | Open | [A search, and a drain that rehearses each choice](bugs/dry-run-and-drain-pack-differently.md) |
| A dry run passes a guest whose sync failed, or counts on hosts that it has not tested | Fixed | [One question](bugs/dry-run-asks-less-than-the-drain.md) |
| A guest that ignored a shutdown is started again long after | Fixed; within 30 minutes it cannot be told from a late answer | [A limit](bugs/ignored-shutdown-is-never-forgotten.md) |
| Caps are exceeded | Fixed for hosts that make room; impossible for paused VMs; fixed for a rack's hosts with no controller | [Making room](bugs/hosts-that-make-room-exceed-a-drains-cap.md), and [the rest](bugs/host-with-no-controller-exceeds-a-cap.md) |
| A restore loses an outcome or a cancel, or gives a name twice | Impossible | They are changes since the backup |
| `vm recover` boots a guest that was stopped while its host was away | Fixed once a host has heard of the stop; otherwise impossible | [Any owner writes it down](bugs/recover-reads-only-the-newest-claim.md) |
| A failure's reason is an earlier destination's; a pause has no figure | The text now says so; the rest is open, with no test | [Failures](bugs/failure-is-an-earlier-destinations.md) |
| Equal destinations are taken for slow | Fixed for uneven windows. Open, and rare, for [other causes](leaving-a-destination.md) | [Redirections](bugs/equal-destinations-are-taken-for-slow.md) |
| A fault uses a throttle up, and the guest is blamed | Mostly fixed. A late fault still fails that one migration, and a drain tries again | [throttle-evidence](throttle-evidence.md) |
| A cap is taken for a distant link's rate; a rejected stream for a lost peer; a hung QEMU for device 0 | Fixed | [Caps](bugs/cap-is-taken-for-a-distant-links-rate.md), [streams](bugs/rejected-stream-counts-as-a-lost-peer.md), [QEMU](bugs/hung-qemu-is-called-device-0.md) |
| A drain's time left is off behind a narrow uplink | Fixed | [The attempts](bugs/time-left-holds-only-on-some-seeds.md) |
| Speed targets are missed | Not worked on | [results](../docs/results.md) |
| Stale documents | Corrected where they contradicted each other or the code | Those that fall short of a promise are the open rows above |
