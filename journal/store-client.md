# Talking to etcd

## Batching

Controllers make thousands of one-VM transactions at once. Both ways were built: one etcd transaction each, up to 256 in
flight; and batches of nested transactions, three in flight. Each writer does compare-and-swap on its own key without a
break, and a follower watches. Three members, TLS, transactions a second; two runs each, in turn, at a load average of 72
to 95 on 32 cores:

| Writers | One each | Batched | Batched, load average 13 |
| --- | --- | --- | --- |
| 1 | 354, 450 | 471, 355 | 595 |
| 10 | 1,402, 1,583 | 3,547, 2,460 | 4,760 |
| 100 | 3,600, 2,346 | 18,000, 10,367 | 16,767 |
| 1,000 | 2,610, 2,002 | 33,938, 7,882 | 27,131 |
| 5,000 | 2,576, 1,859 | 28,809, 12,258 | 26,769 |

The unbatched figure is unfair at the top, since that build still checked each transaction against 256 others for
conflicts. With 10 and 100 writers batching is still 1.5 to 5 times as fast. Nesting has a second use: etcd takes any
request with a nested transaction for a write, so a read goes through Raft with no dummy key and no new revision.

**Letting a batch fill.** With three in flight and no wait, a steady trickle makes many batches of one or two. This is a
fifth of `drain-2000.toml` with all of its guests' 1,000 writes a second, on 8 cores: CPU seconds of the whole run for
each second of the drain, 6 to 8 runs each.

| | The store | Controllers |
| --- | --- | --- |
| Before | 1.20 to 1.43 | 0.84 to 0.88 |
| Fewer gRPC threads in a controller | 0.95 to 1.40 | 0.68 to 0.82 |
| And two threads for each etcd | 1.08 to 1.18 | 0.75 to 0.78 |
| And a rest after a batch: 3 ms for each transaction in it, 10 at most | 0.79 to 0.90 | 0.62 to 0.70 |
| A rest of 5 ms each, 25 at most | 0.70 to 0.77 | 0.58 to 0.64 |

We kept the shorter rest, since an API change waits for two. A lone writer is now held to 330 a second. etcd has four
threads and not two, to leave room for a listing; that choice was not measured.

**Past the knee** the rate of migrations first collapsed. On 8 cores, 8,000 tiny VMs, one run each, seconds for the drain:

| At once | 200 | 800 or 1,500 | 3,000 |
| --- | --- | --- | --- |
| Before | 11.3 | 30.8 (800) | 51.6 |
| Single keys in a plain set: Boost's interval set was half of the planner's thread | 9.1 | 11.3 (1,500) | 36.7, and 100 migrations did not complete |
| And the planner's write reads the VM's record, where it had lost a dozen times for each success | 9.2 | 6.5 (1,500) | 18.0 |

At 3,000 the hollow hosts were short of CPU too, and thousands of their pauses were undone.

## Noticing a lost watch event

A watch on a prefix cannot tell a lost event from a write elsewhere. etcd's progress notices would fill the gaps, but in
3.4.23 the answer to a progress request is the store's present revision, sent on a side channel, so it can overtake
events that are still queued. A read barrier built on that would be wrong.

So the client watches every key, and filters. Every revision changes some key, so a gap is a loss. The price is that each
controller receives the guests' journal writes too. Part of one revision could still go missing unnoticed; the one known
way is a watch that starts exactly at the compacted revision, so the client starts one revision early.

Listing 300,000 keys in pages of 10,000 took 2.4 s.

## A wrong guess about silence

At first a probe that timed out replaced its connection, since TCP is slow to notice that a partition has healed. But when
40,000 hosts attached at once on an overloaded machine, the probes timed out because the controller's own gRPC threads
were busy. The new connections queued behind 10,000 handshakes, descriptors ran out, and the controller had no store for
80 s while etcd sat idle. Now the old connection stays, a spare is tried beside it, and whichever answers first is kept.

## The quota did not hold

With a quota of 64 MiB, one host filled three disks of 400 MiB. etcd 3.4 adds up the puts in a transaction's two branches
but not those of nested transactions, lets a request that costs nothing through, and so never checked a batch. Giving up
nesting would have cost the batching. A batch now has a put in its failure branch, which never runs, since a batch has no
conditions of its own.

## Sharing an etcd

The mirror finds lost events by gaps in the revisions, which needs a watch on every key. A tenant may not have that.
etcd's progress notifications would say how far a watch has got, but not whether it lost anything on the way. So in a shared
etcd each writing batch also puts one key, whose version counts Baton's writes alone. Our first version told followers the
revision of their listing, which includes other tenants' writes, so the next outcome would have seemed to go backwards. Both now use the
revision of that key. Baton's own etcd keeps the old way, which costs no extra put.
