# Tenants, and what random networks found

Runs of random networks below are single ones, four at a time, on a machine of 32 cores at a load of 60 to 200. `scripts/bench random-SEED` repeats one.

## The rows that had been starved

`cubic-4` and `bbr-4` had taken 2.2 times their floor. On a quiet machine the same code, 0750a131, took 1.31 and 1.32, and plain BBR took 1.45 on `bbr-4`. So that was the machine.
The tenants keep 0.58, since only the host with the most left aims at more than its tenants have. A higher aim would close the last 2%, but random networks already come
close to the least that tenants must keep, so it was not tried. With everything below, on another seed, the two took 1.15 and 1.34.

## Tenants who cut their demand

Tenants that want less look like tenants that are crowded, and held their host to half of their old rate for a minute. [Forgetting after 4 s](where-a-full-drain-loses-time.md#three-ways-in-which-a-vm-was-held-up) had failed, since a crowded
Cubic flow needs longer than that. The model lacked a cause: TCP is slowed only by a queue or by loss, and a host sees both on its own paths. After 3 s with neither, it now forgets. In `ContentionTest` the host has its link
back within 8 s. No workload has tenants that change their demand, so this has not run on real sockets. Where other traffic keeps a queue, the old wait remains.

## Tenants who recover slowly

Two of the first 152 networks did not count. A drain's start knocked a few Cubic flows down to as little as a twentieth of their rate, and they took 3 s to come back. As soon as they had half, the host sped up again.
It now counts what they lacked, and keeps its limit until they have had that too.

| Seed | Tenants kept, before | After | Drain over floor, before | After |
| --- | --- | --- | --- | --- |
| 44046 | 0.446 | 0.461 | 1.15 | 1.17 |
| 44057 | 0.419 | 0.480 | 1.00 | 1.11 |

Those runs counted up to 0.48 of the remembered rate. That memory fades, and the unit test's tenants kept only 0.44, so it is now 0.53.

## Tenants who seem to have gone

In the next 200 networks, tenants kept only 0.29 on seed 45118 and 0.26 on 45121. Their single flows had fallen under a twentieth of their rate, which is within the error of measuring, and so were taken to have ended.
While there is a queue or loss, such traffic now gets 3 s to come back. That needs a bound: behind an uplink that is always full, a host would otherwise keep to half of a fading rate for ever.

| Seed | Tenants kept at 0750a131 | With the last section's change | With this one too |
| --- | --- | --- | --- |
| 45074 | 0.37 | 0.448, 0.445 | 0.50, 0.56 |
| 45118 | 0.55 | 0.29, 0.44 | 0.64, 0.58 |
| 45121 | 0.50 | 0.26, 0.49 | 0.56, 0.56 |

Those drains now take 1.2 to 1.5 times their floor, where they took 0.7 to 1.2. Tenants who really end cost their host up to 3 s at half of their old rate.

## Long paths that lose packets

Seed 44018 has a round trip of 14 ms and a queue of 0.5 ms. It took 2.63 and 2.64 times its floor, and plain BBR 1.46. A chunk is confirmed only once every byte before it has arrived, so each loss holds a window's
worth for another round trip or two, though those bytes are in no queue. The window now has room for them, on paths of over 8 ms. That gave 1.79, and 1.71 for 2.19 on seed 44039.

## A heavy pause beside many BBR flows

On seed 44089, 24 BBR flows overrun an uplink of 189 Mbit/s at 18 ms. A reservation stops only other migrations, and measured about 1 MB/s, so three VMs with 360 KiB of final state never moved.
We gave a holder all eight connections (510d1466). It lost 10 attempts there against 7, and on seed 44100 it lost 6 against 1 and took 4.6 times the floor against 2.4. It is reverted, and **this is open**.

## Two hundred networks

Seeds 45000 to 45199 at 76add09f: the median is 1.175 times the floor. Three did not count, all for their tenants (above). Eleven took over twice their floor, and were run again at 0700d24c, at a load of 50 to 160.

| Seed | First run | Again | Plain BBR | Plain Cubic |
| --- | --- | --- | --- | --- |
| 45057, 45059, 45091, 45093, 45169 | 2.10, 2.11, 2.68, 2.11, 2.10 | 1.89, 1.61, 1.09, 1.10, 1.60 | Not run | Not run |
| 45053 | 2.59 | 2.65 | 3.10 | 2.66 |
| 45055 | 2.36 | 2.37 | 2.57 | Unfinished after 45 s |
| 45084 | 4.64 | 2.10 | 3.24 | Unfinished |
| 45139 | 4.59 | 4.56 | 3.60 | Unfinished |
| 45175 | 2.46 | 2.43 | 4.25 | Unfinished |
| 45197 | 3.42 | 3.03 | 4.00 | Unfinished |

## Scenarios that passed by their seeds

Other work shifted the simulator's random numbers, and four scenarios failed. We then ran each on 6 to 16 sets of seeds. One was [quiet](bugs/pauses-in-a-row-starve-an-easy-vm.md).

| Scenario | Cause and fix | Failures before, and after |
| --- | --- | --- |
| A host's tenants keep two fifths | By the first review they had already lost a third, and that was remembered as their rate. It is now up to half as much again. A slower fade on a full link did not mend it alone | 2 of 6; 0 of 12 |
| A declared uplink gives a time left | The lightest host takes twice its share, since its window is at least a chunk, and the forecast did not expect others to inherit that | 4 of 16; 0 of 16 |
| A busy guest beside a queue on the way back | That queue was counted twice, and as growing in the grant's way | 7 of 360 runs; 1 of 360 |

**The last is not ended.** The pings that decide the grant's reserve wait behind the pause's own bytes. To discount those would weaken the guard on the pause's budget, so we did not. Dropping the doubled prediction once
the throttle was spent left 4 failures in 720, and is not kept. With no declared uplink, the time left is just over a fifth off on 2 seeds of 16.

## What became of the old transport's tests

| What a test of d02db4e4 required | Now |
| --- | --- |
| A tenant's queue starves no path; a starved path recovers; slow pings do not raise the queue; a long queue is forgotten; one slow ping does not raise the idle round trip; a false count is refused | The same limits, under new names |
| Probes tell whose queue it is; every controller probes at one moment | Gone with probes. They promised users nothing else |
| A late destination postpones a pause, but not for ever | Only moved. Like its neighbours it now sets a host's stall, and another test says that a host which is only busy postpones nothing |
| Beside a tenant, migrations take 0.4 to 0.6 | **Weaker**: the tenant had only to keep 0.09. `AHostsOwnTenantsAndItsMigrationsEachGetAboutHalfOfItsLink` restores the limits for a host's own tenants. For other hosts' the promise is gone |
| A declared uplink is split evenly with other traffic | **Weaker**: the sources' own tenants keep two fifths, in the simulator. For others it is gone |
| 200 sources keep a queue under 30 ms | **Gone**: 420 ms, and 30 ms only for 32 sources. `TwoHundredSourcesOfOneThinDestinationLoseNoPause` now checks what it was for |
| A wide path of 20 ms keeps a queue under 15 ms | **Weaker**: 28 ms |
| Others keep under 5% during a reservation | They keep 15% [on purpose](bugs/reservations-starve-another-host.md), and the test bounds that on both sides. `EveryThirdReservationHasNearlyTheWholeRackForASecond` restores the old limit where it still holds |

The weaker limits follow the product, which no longer does those things. [limits.md](../docs/limits.md#the-network) tells users of other hosts' tenants and of the crowd.
