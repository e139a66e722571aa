# What a drain opens, when, and towards which host

The busiest link sets the floor, so it must never idle; and an attempt's deadline runs from when it is opened. Nobody
tells the controller how fast any link is. All figures are drain time over the floor, from single runs on a machine with
a load average of 60 to 170 on 32 cores, so differences under 0.03 mean nothing.

## Pacing and weights (drain.toml)

| | Seed 2 | Seed 3 | Longest migration |
| --- | --- | --- | --- |
| Paced by each host's backlog, with weights | 1.166 | 1.127 | 12 s, 16 s |
| The same, with every weight 1 | 1.347 | 1.333 | 11 s, 12 s |
| All 200 at once, with weights | 1.158 | 1.162 | 21 s, 24 s |

Weights matter most: without them the busiest host gets an even share of its uplink, and finishes alone. Pacing gains
little time, because hosts send to only a few attempts at once anyway. It is kept because a migration then lasts a few
seconds rather than the whole drain, which would otherwise have to fit in one deadline.

## An unmeasured link

I began with six attempts a host, on a link assumed to carry 10 MiB/s. With eight 12 MiB VMs on 20 Mbit/s and a deadline of
25 s, two failed with `deadline`. Assuming 2 MiB/s, and having the host report after 150 ms, all completed (1.06). The
price is those 150 ms on a fast link: smoke.toml sends one VM alone for the first 0.16 s of 0.91 s.

## Shapes that the first rule got wrong (workloads/shapes, seed 1)

| | uneven-links | slow-loads | fan-out |
| --- | --- | --- | --- |
| 1. At least 6 attempts and 2 s of bytes; equal bytes pending at each destination; biggest VM first | 1.87 | 1.31 | 3.08 |
| 2. Bytes left over the best rate seen; slow kinds of VM first; 3 attempts waiting | 1.45 | 1.13 | 1.41 |
| 3. At least 3 attempts, doubling while none waits; rates after 150 ms; weights by drain | 1.20 | 1.09 | 2.39, 2.03 |

- Rule 1 gave a 140 Mbit/s destination as much as a 700 Mbit/s one, and the drain ended with a long tail on the thin ones.
- Rule 2 still placed 36 VMs before any rate was known, five on each thin host, which took until 12 s to clear. And it
  weighed both drains against the busiest host of either, so the smaller drain lost at every shared destination.
- Between rules 2 and 3 the hosts' scheduler changed too, so the last column does not compare. Under rule 3 the source
  held attempts back although their paths had room. Seed 3 later gave 1.72. The cause was on the hosts:
  see [sharing-a-link.md](sharing-a-link.md).

A destination's rate is the most that it has been seen to receive, which is too low for one that was never kept busy. I
feared that this would feed on itself where destinations are not the bottleneck. drain.toml, seed 2, gave 1.148 under rule
2 and 1.112 under rule 3, so it does no visible harm there.

Seed 2 under rule 3 gave 1.32 on uneven-links and 1.12 on slow-loads.

## A change that did nothing

One run of few-at-once.toml gave 1.27, with three of its six turns held by a host that had little to send. I tried giving
each host only one turn until its link was measured. Side by side on seeds 2 to 4, that gave 1.104, 1.154 and 1.122,
against 1.092, 1.146 and 1.120 without it. The 1.27 had been the machine's load, and I took the change out.

## Taking an attempt back

An `at_once` drain places everything blind. `mixed-destinations` has three destinations of 600 Mbit/s and six of 60, and
took 3.5 times its floor. We considered measuring with a first wave before placing the rest, but then not all would be
under way at once. Instead the planner withdraws an attempt that has hardly begun, and places it again. The hard part is
that a destination which has received slowly may only have been sent to slowly.

| When an attempt is taken back | `mixed-destinations` | Taken back for nothing |
| --- | --- | --- |
| Never | 3.5 | |
| Its source serves all its paths, and another host looks twice as fast | 1.41 | 5 in `busy-guests` |
| And the destination has stayed at its peak | 2.3 to 2.4 (another seed) | 2 there |
| Spare room judged path by path; the source must have found some lately | 1.41 | 58 in `drain-2000` |
| And the destination will finish 1.35 times later than all together could | 1.28 (with a shorter queue too) | 0 to 7 there |

The third row was not the new condition's fault. The busiest source counted free pings over all its waiting paths, the
thin ones kept resetting the count, and so it never found that it had room.

What remains is the start, before rates are known, and the last VMs on thin links, which are not worth moving.

## Knowing that a host is slow, and when that matters

The rule above had two faults. It asked whether the *source* had room, and the busiest source never has. In a trace of
`mixed-destinations` at a 2 ms round trip, that source kept its attempts on the thin hosts, began them last, and ended
alone on a 60 Mbit/s link. And it took a host that had been sent little for a slow one, which lost attempts between
equal hosts.

Now an attempt is judged by when it would end: behind all else that its source has to send, and then at its
destination's rate. Placement uses the same estimate, so a slow host gets only what it can finish before the drain ends.
The simulator's figures are means of time over the floor, for four seeds of a shape like `mixed-destinations`, and for
24 drawn fleets with uneven destinations. Its floor counts no headers, so real runs are higher.

| In the simulator | Mixed | Drawn fleets: mean, worst |
| --- | --- | --- |
| Before | 1.26 | 1.24, 3.22 |
| Judged by when it would end | 1.12 | 1.22, 3.19 |
| The same, with capacities declared | 1.07 | 1.07, 1.30 |
| Undeclared, and armed by the path's rate | 1.12 | 1.10, 1.26 |

The worst fleet was not placement's fault. A source armed its attempts a quarter of a second in, because it reckoned
with the rate that a pause may hope for, and a controller cannot withdraw an armed attempt. It now reckons with what the
path has carried, and does not arm an attempt that is still waiting for its turn.

| What shows that a host's link is full | What went wrong |
| --- | --- |
| A source's path to it is under half as fast as another of that source's | 2 attempts lost in a real `deep-queues` |
| And that other path alone is twice the host's peak | With 40 sources no single path is that fast: 3.9 times the floor in the simulator |
| The sources' other paths add up to twice its rate, and that rate is steady in three reports | 4 of 500 lost in a real quarter of `drain-2000` |
| The same, unbroken, for two reports; or six if its rack is among the busiest. **Kept** | None lost in that quarter |

Steadiness tells the two cases apart best. A 60 Mbit/s link reported 56.4, 55.8, 56.4, 56.0, 56.8; a host among equals
reported 27.9, 30.5, 34.1, 49.7, 62.0. Once the fleet receives under half of its peak, a source with only slow paths is
compared with the fastest source instead. Without that, ten VMs on mostly thin hosts took six times their floor in the
simulator, and with it 2.6 times: finding out takes two to three seconds, which is that drain's whole floor.

**Left out.** A source whose two paths both lead to thin hosts opens no third while others keep its uplink full, since
its pings meet their queue. Opening one whenever it gets under three quarters of its share took paced mixed drains from
1.17 to 1.09 in the simulator. But three real quarters of `drain-2000` with it had a pause p99 of 48 to 80 ms, and sent
1.04 times the state, against 46 ms and 1.03 in one without. The load average was 75 to 150, so that is no proof.
For the busiest host alone, it made two real runs of `mixed-destinations` slower: 1.25 and 1.38, against 1.16 and 1.25.

As kept, seeds 1, 2 and 4 of `mixed-destinations` at 2 ms took 1.16, 1.32 and 1.25 times the floor, at a load average of
60 to 110. They lost 44 to 56 attempts, which had been placed on the thin hosts before any rate was known.

**What remains** is the busiest source's share of a contested destination. Shares are worked out for each source rack,
and nothing divides a destination's link by weight.

## Redirecting by predicted finish time

The rule above asked for a host three times as fast. `few-spares`, started all at once, has links of 700 and 300 Mbit/s,
so nothing moved and it took 2.26 to 2.48 times its floor. The rule also took two steady reports for proof, and withdrew
attempts on `busy-links`, whose destinations are all alike.

Predicting a finish time is easy, given the destination's capacity. What the controller has is a lower bound. So the
whole question is when to believe that bound. The simulator's figures are for 192 drawn fleets, of 1 to 10 sources and 2 to 9
destinations. In half of them some destinations are 2 to 10 times thinner; the mean is of the 72 of those that start all at once.
The last column counts the 96 fleets with equal destinations in which anything was redirected.

| A destination's peak is taken for its capacity | Uneven: time over floor | Equal fleets that lost an attempt |
| --- | --- | --- |
| The earlier rule | 1.27 | 0 |
| Whenever another host is about to run dry | 1.20 | 42 |
| Then, if its senders are below their own peaks by as much as it receives | 1.26 | 7 |
| The same, whether or not another host is dry | 1.19 | 8 |
| Counting also what their fastest paths have over this one | 1.16 | 16 |
| The same, but by twice what it receives | 1.18 | 5; and 32 attempts in a real `drain-500` |
| By 1.5 times, and its rate has stayed near its peak for a tenth of the time left; remembered. **Kept** | 1.15 | 10; none in `drain-500` |

The first six rows had hosts of 64 slots, which held one fleet up, and adds about 0.02 to their means. In the equal fleets that I
traced, with a threshold of 1, the host was mostly full and had drawn more than its share. The four where it was not full had
senders with at most 1.35 times its peak to spare, and `busy-links` showed 0.4. That is where 1.5 comes from.

- **My first guess was work stealing**: move an attempt only when another host is about to run dry, since one that has
  not begun is as free to move late as early. But a thin host begins its biggest VMs first, and by then they are too far on.
- **A source's own peak is weak evidence.** In `few-spares` the sources never meet their own limit, and had peaks of
  150 to 500 of their 1,200 Mbit/s. Taking every source to be as fast as the fastest gained 0.02, and tripled the equal
  fleets that lost attempts. So a source that has only ever sent to one thin host is not redirected. The worst drawn
  fleet, with two VMs a source and seven thin hosts of eight, takes 2.4 times its floor where the earlier rule took 1.7.
- **The verdict must be remembered.** Without that, a 49 MiB VM waited for its turn while its thin host stood idle and
  so gave no evidence, and then ended the drain 3 s late.
- **One late report reads too high**: 75 Mbit/s on a link of 60. With "near the peak" at 25%, that host never counted as full, and the
  drain took 2.3. It is now a factor of 1.5, and the capacity is the mean over the plateau, not the peak.
- **Leaving thin hosts slack**, by reckoning with 0.75 to 0.85 of their rate, gave 1.47 to 1.62 on `mixed-destinations` against 1.59 to 1.68, and
  withdrew 74 to 80 attempts against 60. It treats a symptom (below), and is left out.
- An attempt may have sent a quarter of its VM; a half measured the same (1.143 and 1.145).
- A declared capacity no longer gives way to a lower measured one in placement. Redirection never looks at what is declared of the
  host that it judges, which is enough for `UnevenDestinations.NorDoThinLinksThatAreDeclaredToBeWide`.

`mixed-destinations` still withdraws 50 to 60 attempts, and must: blind placement gives the thin hosts 60% of the VMs, and
they can take 17%. Most have sent about 1% of their state.

**What holds `mixed-destinations` up is the order in which a source serves its paths.** A thin host stood idle for four
seconds with 43 MB to come. A source serves slow paths beside its usual ones, but only those whose attempts come earlier
in its queue than the usual ones. Letting a path that is known to be slow in wherever it stands gave 1.39 and 1.32, against 1.68 and 1.59, on the
same two seeds at a load average of 50 to 80. Two later seeds gave 1.43 and 1.24 against 1.57 and 1.22, where d65fec1 took 1.48 and
1.40. It raised the pause p99 from about 75 ms to between 91 and 145.

As kept, `few-spares` all at once takes 1.19 and withdraws 7 or 8 attempts.

## Redirections between equal hosts

With the new transport, equal hosts lost attempts in most drains of one rack behind a full uplink (10 sources, 14 destinations and 140 VMs, a quarter of `drain-500`).
Printing each verdict showed two gaps in the model.

- **The source's rack.** A host with little left has a small weight. One sent 2 MiB/s after a peak of 15, and the difference was blamed on its destinations, though its neighbours had it.
  What a source sends below its peak now counts only as far as its rack is below its own.
- **"While."** The plateau had to last, but one report of unused rate was enough, and the verdict was remembered. That too must now last.

| Seeds, at a load of 50 to 270 | Runs that redirected | Attempts |
| --- | --- | --- |
| Before: 4 to 15 | 7 of 12 | 56 |
| The rack alone: 4 and 5 | 2 of 2 | 15 lost |
| Both: 4 to 15 | 1 of 12 | 4 |

On `few-spares` at a fifth of its size, all at once, three seeds took 1.14, 1.19 and 1.16 times the floor before, and 1.20, 1.19 and 1.15 after. `mixed-destinations` was not run again.

**Uneven paths.** The rule still assumed that a source's paths get about equal rates. They get rates in proportion to their windows, which can stay uneven, and `fleet.toml` lost 2 to 7 attempts a run so.
Printing the evidence showed sources with full links that gave one path 1,560 MB/s and three others 520, for most of a minute. The rule took 1,560 for what each could have.
But a path of a full link gains only what another gives up. So unless the source says that its link has room, a path is now offered at most its max-min share of what the fastest source sends.

**That did not end it.** Four runs of `fleet.toml` on [eleven machines](a-whole-zone.md) then had 2, 0, 6 and 2 redirections, which is too few runs to show a gain. The near misses that we printed were splits of four to one, just at the threshold.
Counting only half of what other paths would give up should end that, but it costs where destinations really differ. These are simulated drains over their least time, each the mean of three seeds,
to two hosts of 8 MiB/s and two thin ones:

| Sources | Thin links, MiB/s | Before | Max-min share (**kept**) | Half of it |
| --- | --- | --- | --- | --- |
| 1 | 1, 2, 3, 4 | 1.01, 2.47, 1.81, 1.18 | 1.01, 2.47, 1.81, 1.18 | 1.03, 2.47, 1.81, 1.18 |
| 2 | 1, 2, 3, 4 | 1.15, 1.19, 2.38, 2.05 | 1.15, 1.20, **2.73**, 2.05 | 1.15, 1.25, 2.73, 2.05 |
| 6 | 1, 2, 3, 4 | 1.14, 1.10, 1.20, 1.26 | 1.14, 1.11, 1.15, 1.23 | 1.14, 1.16, 1.17, 1.27 |

So the kept rule is worse in one case of twelve, which was bad already. With one or two sources no rule here finds a host that is a third as fast. The source sees the queue on each path, and should report that.

## The order of attempts that start together

`ack-race` has VMs that need 1.7 s whatever the link does, in a drain whose floor is 1.8 s. The drain starts them first,
but the source serves attempts by deadline, and deadlines that were set in one millisecond tie. In a slow run such a VM had
its first pause at 1.46 s and not 0.8. The attempt now carries its rank.

| Seeds 111 to 114 | Time over floor |
| --- | --- |
| d65fec1 | 1.32, 1.42, 1.30, 1.28 |
| Without the rank | 1.31, 1.71, 1.29, 1.36 |
| With it | 1.30, 1.24, 1.26, 1.27 |

So the new transport was not the cause: d65fec1 has the same slow runs, and took 1.74 on another seed.

## Floors that no drain can reach

**`slow-devices`.** Its floor is the link's 2.6 s. But each device needs 2.2 s for its bulk state, and the quickest VM takes
2.7 s; with headers and later rounds, about 1.3 times the floor would be fair. On eight cores it takes 2.3 to 2.5 (3.0 at
d65fec1), and needs 4 s of all eight. At a quarter of the sizes and rates it takes 2.0. The link is then full for three
seconds, and after that the last VM's devices load alone for 1.5 s, because earlier VMs' memory went ahead of their bulk state. The
remedy is for a source to send slow devices' state before any VM's memory, which is not done.

I guessed wrongly that attempts were opened too late: the last of six was opened after 2 s. Counting the bulk load in a
host's lead time opened all six within 0.3 s, and gave 2.00 and 1.93 against 2.04 and 1.97. I took it out. Three seconds
more lead at the source did nothing either (1.95).

**`legacy`.** Its floor is 0.63 s, and its links are idle because nothing is left to send: every attempt is open after 0.3 s.
The `down` VMs regrow until 1.75 s and then load for 0.35 s. Each attempt then has up to a 65% chance of regrowth while its only
acknowledgment is in flight, and the next takes at least 0.4 s. The unluckiest of eight needs three more, which makes 3.3 s,
or 5.2 times the floor. Baton adds 0.25 to 0.4 s between attempts, of which about 0.15 s is writes to the store and the rest is backoff.

**`flaky-links`** is dark for 9 s, so 1.28 times its floor is the least, and 1.34 with headers and later rounds. The
transfer resumed within 0.1 s of the end of each outage.

**`faults`** has a floor of 5 s, and its drain lasts as long as its unluckiest VM. In a run that took 5.0, all but three
VMs had moved after 16.5 s, despite three restarts of sources. The last had been armed towards a host that was then paused for 8 s.
Its time says which VMs the faults hit, and little about the transport.

## Single migrations

Eight migrations of 4 MiB on a link of 1 MiB/s cannot all meet a deadline of 12 s that starts for all at once. One now
stays queued until its source can send it, and what is due before it, in half its deadline. This goes by each host's own
measured rate, so many hosts that send one VM each can still overfill an uplink together.
