# Packing devices, and making room

**Problem.** Placement spread VMs by the load on links, which is what makes a drain fast. Once hosts count their devices, spreading
leaves a few free on every host and eight on none.

**Measure.** `DrawnFleetTest` runs real controllers on 48 hosts of eight devices, with VMs of 1, 2, 4 and 8 devices (40, 30, 20 and
10% of those drawn). It then drains all hosts, three at a time. Its hosts send no bytes, so a drain's length is stood in for by the most
devices that any one destination received. A full source sends 8, so at 8 a destination's link is as busy as the source's. Figures
are sums over five seeds, 85% full / 90% full. The first four ways are in the commit "Keep and make room for large VMs".

| Way | Creations refused | Moves a VM | Moved aside | Busiest destination, mean |
| --- | --- | --- | --- | --- |
| *Placement chose each VM's first host* | | | | |
| Spread by load | 73 / 80 | 1.26 / 1.17 | 7 / 13 | 6.0 / 6.1 |
| Best fit | 0 / 0 | 1.16 / 1.11 | 0 / 0 | 8.0 / 8.0 |
| Reserves, always before load | 64 / 69 | 1.23 / 1.15 | 6 / 7 | 6.7 / 7.9 |
| Reserves, before load only for waiting VMs | 64 / 69 | 1.23 / 1.15 | 6 / 7 | 5.8 / 5.8 |
| **That, and best fit for new VMs** | 0 / 0 | 1.22 / 1.13 | 0 / 0 | 7.1 / 7.1 |
| *First hosts drawn at random, the same for all ways* | | | | |
| Spread by load | | 1.25 / 1.17 | 6 / 10 | 6.8 / 6.9 |
| Best fit | | 1.20 / 1.14 | 6 / 10 | 7.8 / 7.9 |
| Reserves, always before load | | 1.22 / 1.14 | 6 / 10 | 7.3 / 7.9 |
| **Reserves, before load only for waiting VMs** | | 1.22 / 1.14 | 6 / 10 | 6.5 / 6.7 |

With room being made, every way finished every drain, and no dry run was wrong.

**Choice.** Best fit where no bytes move, and load with reserves where they do. Best fit throughout saves up to 5% of the moves, but
fills one destination after another, which leaves no slack if a link is slower or hosts are larger than sources. With bytes to send, [it took a third longer](rollouts.md#packing-devices-during-a-rollout).

**Wrong guesses.**

- Reserves were expected to make best fit unnecessary. But they keep room only for sizes that exist, and only for a share of them: in a
  fleet half full they still refused 10 creations (spreading: 22).
- They were expected to save many moves aside. On the same fleets they saved none, since each drained host comes back whole and serves
  the next drain. They matter when one drain has both small and large VMs and few whole hosts (`ADrainKeepsAWholeHostForTheVmThatLeavesLast`).
- In 6 of 3,900 simulated seeds a VM that was moved aside made no progress. The first guess was its longer deadline, since a source
  serves the earliest first; it now has the deadline of the VM that waits for it. The real cause was that it inherited a pause budget
  which an operator had cut to 1 or 10 ms for the other VM. It now inherits only from the settings that the other began with.
- Room counted as on its way only once an attempt was open. If the second of two VMs to move aside was still queued, the large VM failed.
