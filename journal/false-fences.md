# A falsely fenced guest ends itself

## The problem

An operator fences a host whose agent is dead, frozen or cut off, but which has power. Its real guests went on writing their disks for as long as that lasted.
QEMU's locks kept the next process out, so the VM was also shown as down while it ran, and could start nowhere. A guest with no writable disk ran twice.

We had [argued](bugs/falsely-fenced-guest-writes-its-disk.md) that no fix is possible, since a guest that reads its claim now and then still writes in between. That asked one mechanism for two things.
The locks give exclusion, at every instant. Only an end to the old copy was missing, and that may take seconds.

## The options

| Option | Why not, or why |
| --- | --- |
| A lease: the guest stops when it cannot read its claim | Every outage of the storage and the controllers together would pause sound guests |
| The agent reads the claims | It misses a dead or frozen agent |
| `baton-qemu` always reads its claim | One more request a second for every guest, for ever |
| It reads only while no agent pings it, and suspends its guest | The suspended QEMU keeps its locks, so a guest that was serving would be down until somebody reached its host |
| **The same, and it ends the guest if the claim is of a later epoch** | Chosen. It is what its agent does on hearing of the fence |

An agent pings with its heartbeats, so only while it has a controller, and would hear of a fence. The reading begins at once if the agent dies, and otherwise 12 s after the last ping.
A reading is a few look-ups and two small reads, and none is made in ordinary use. They first came every second, which in an outage of the controllers is every guest of the zone.
The rest between them now grows from 1 s to 30 s over eight minutes, with jitter.

## Why it ends no guest wrongly

- A running process is named by the newest claim, unless a fence has been taken as proof of its end.
- A reading can be late. The only claim that leaves out a process which runs afterwards is that of a destination that never ran. That is known by its attempt's number.
  A reading that began before the last ping, or while the guest was given up, is dropped too.
- After a restore, epochs cannot be compared, and an operator may want the old copy. It is then suspended, as an agent would suspend it.

## What is left

The guest runs for up to one such rest after the claim, or for 13 s after its agent was cut off. On storage whose locks do not work, both copies can write for that long. A guest whose `baton-qemu` is of 0.3.0 runs on.
So does one that can reach its disk and not the claims, [unless that is because its mount was detached](bugs/detached-storage-hides-a-false-fence.md).

## The test

The test used to require that the disk stop changing, which now fails for the opposite reason: the guest boots on its new host, and writes. So it gives the new process another file, and watches the old one.
