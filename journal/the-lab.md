# The lab, and Debian 13

**The problem.** No test had used KVM, NFS, systemd or a host that really reboots, and no machine to hand could run a KVM guest. A first trial on emulated
hosts found five bugs at once; they are `tests/lab/incidents`. Times below are from a 32-core machine at a load of 80 to 140.

| Choice | Tried first | Why |
| --- | --- | --- |
| QEMU 11.1 as the emulator, unpacked from Debian 13's backports | The machine's own 10.0 | Under 10.0 a host that ran guests reset without a word, 3 times in 40 minutes |
| A fresh lab for each run, at about two minutes each | One lab for all | An NFS server's grace or a dead host's lease lasted 90 s into the next scenario, and a spoiled run could spoil the next |
| Plain scripts with an exit status | Not tried: pytest | It has no outcome for a spoiled run, and CI's would have to be kept from collecting them |
| The store and controller outside the emulator | | They are not what is being tried, and emulated they would starve |
| A disk has the package's libraries, and each start installs the package | | A disk takes 2.5 to 5 minutes to make, and so must outlast a commit |
| A disk for each QEMU | QEMU 10 unpacked in `/opt`, beside 11.1 | A host then finds and confines its QEMU as a real one would |

**Spoiled runs.** In the first trials, guests reset by themselves while their dirty log was on: a plain QEMU's that wrote fast and migrated without end did so 4 times in 8 minutes.
The lab cannot tell such a reset from one that Baton has caused by damaging a guest. So it never counts one as a pass or runs it again, and prints plain QEMU's rate beside Baton's.
`kvm_amd npt=0` was no way out, since no guest then booted.

**Debian 13** needed no change to the C++ to build. What it took:

- `libboost-dev` and the default Clang, so `packages.txt` has sections for each release. Its own QEMU is new enough, so backports are used only where apt's candidate is too old.
- etcd 3.5's `.proto` files have moved. They are compiled under their names of 3.4, so no `#include` differs.
- Its cloud kernel is packed with zstd, has virtio's core built in, and compresses its modules, each of which broke `scripts/build-guest`.
- On its emulated hosts, logind took over 2 s to answer while polkitd started, and the agent then went a minute without its lock against shutdown. It now waits 10 s.

**A busy machine fails scenarios.** The first run of `from-debian-12-to-13` met a load that rose from 100 to 316. Its second move took 165 s, and its third was given up as `stalled` at
500 KiB/s, with the guest unharmed. Its later moves, from QEMU 11.1 back to 10, have therefore not been seen to succeed. Linux 7.3 was the first suspect, but
`compared-memory` then stalled in the same way on hosts with 6.1, at a load of about 150, having passed at 80. Neither has been run on a quiet machine.

**The runs so far**, all on a busy machine: three were spoiled, of about 25. In two, a host's Linux 6.1 took a kernel fault within 30 s of booting, and panicked with a corrupted stack two minutes later,
so QEMU 11.1 has not ended the hosts' resets. In one, a guest booted again around the fourth of its drains: one reset in about 35 migrations by Baton, beside none in 24 by plain QEMU.
Those numbers are too small to clear Baton, and neither cause has been found.

**Once guests' memory moved from shared memory**, each of these was run once, on four cores of a busy machine:

| Scenario | Result |
| --- | --- |
| `drains` | Passed; the guest lost 0.45 to 0.64 s to each move |
| `from-debian-12-to-13` | Passed, so a guest has now moved from QEMU 11.1 back to 10. One pause of its six moves was undone, as too long for 10 s. Six more moves between 10 and 11.1, with no comparison, passed too |
| `compared-memory` | Spoiled. Three moves had equal memory, and the changed page was named, but the guest reset during the last of the four attempts that were meant to fail, or as it resumed |
| `throttle` | Failed: the guest moved unthrottled, in a pause of 1.05 s of the 3 s allowed. So the scenario no longer tests the throttle, and needs a slower link |
| `plain-qemu` | No reset in 12 moves, beside that one in 26 attempts by Baton |

## An independent trial

At 92ab9119 with two fixes, two labs at a time on 12 cores of which about half the time was stolen. A lab took up to four minutes to start, so scenarios ran one after another in labs that stayed up.

**Baton no longer linked on Debian 13.** Its mold takes standard templates from whichever archive has them, which drew Protobuf's messages into `baton-beat`. Only the lab builds there.

| Scenario | Result |
| --- | --- |
| `accelerators-beside-plain-qemu`, `compared-memory` | Passed |
| `accelerators-move`, ten moves with 16 devices | Passed |
| `accelerators-and-kills`, agents and QEMUs | Passed, in 24 trials. Two migrations failed after a restart on QEMU 10.0.13, whose guests cannot go to 11.1 |
| `accelerators-in-trouble` | Four cases passed. The fifth found [a bug](moving-vfio-devices.md#what-an-independent-tester-found), and that part is now an incident |
| `throttle` | Spoiled. The guest was throttled for 76 s and moved, but reset at some time in those 200 s |
| `rollout-with-faults` | Spoiled by a guest's reset, and then failed. Each time the guest whose host lost its power came back with its synced writes, and each time the new script was wrong about the end: a worker exits while its last host is fenced, and a cordoned host is not listed as just `up` |

**The resets are the emulator's, at least in part.** Two Linux guests reset in about 600 s of Baton's copying, and none while plain QEMU copied one for 300 s. That looked bad for Baton. But at 2 MiB/s
QEMU protects the guest's pages anew only every 12 s, and Baton does so each second. So `plain-qemu-with-a-dirty-log` has KVM log a guest's writes three times a second, with no migration. One of three guests
reset, in 713 s in all. The rates are alike, but three resets cannot show that Baton adds none.

**On 03d12d68**, built on Debian 12 and given its libraries on the hosts with 13, there was time for a few more. The machine was as crowded.

| Scenario | Result |
| --- | --- |
| `refused-device-state-ends-as-a-deadline` | The bug is gone: it ended as `device` after four attempts, and named the device and `vfio-tag` |
| `accelerators-that-differ`: no precopy, and slow to stop | Passed. The dry run passed a budget of 10 s and refused one of 2 s, as the migration then did |
| `compare-memory-fails-under-kvm`, `replaced-image`, `unsafe-mount` | Passed |
| `rollout-with-faults`, `drains` | Ended by hand, for lack of time. So the first has never passed, and its corrected ending has never run |

Not run on this code: the other scenarios and incidents, the 300 moves, power cuts in a move with accelerators, and the case of `accelerators-in-trouble` that has a `vfio-tag`.
