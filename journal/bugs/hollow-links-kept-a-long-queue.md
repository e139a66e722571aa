# Hollow links kept a 150 ms queue

After the new transport came in, `fleet.toml` went from 1.01 to 1.07 times its floor to 1.30 and 1.35, and lost 400 attempts a run ([the runs](../standby-streams.md#at-full-size)).
**The cause was in the hollow hosts, and so in the instrument.** Real hosts never had it.

## The cause

We printed each pause of a copy with 440 hosts. Every pause had about 64 KiB to send, and was predicted to take 2 to 9 ms. Those that were undone had waited 155 ms, and their bytes had yet to land.

The new transport keeps a queue of six slacks. That is 6 ms on a real host. Hollow hosts had a slack of 25 ms, to make fewer events, so their queue became 150 ms.
A pause's bytes waited behind the chunks of the host's other migrations. A real host would have seen such a queue in its pings, but a hollow host's control frames pass every chunk.
A light pause is undone at about half of its budget, and that costs the whole attempt.

The slack now follows from the queue, which is 48 ms.

| 440 hosts and 200 migrations, one seed, side by side at a load of about 150 | Slack of 25 ms | Of 8 ms |
| --- | --- | --- |
| Drain over floor | 1.429 | 1.004 |
| Attempts lost | 21 | 0 |
| Sent, over the state | 1.13 | 1.00 |

**A wrong lead:** both symptoms had been seen before the new transport. That was at a load of 100, when hollow processes lagged by 100 to 200 ms, which undoes pauses too.

The needless redirections [had causes of their own](../drain-scheduling.md#redirections-between-equal-hosts), in the product.

## The run that never finished

Its records are gone, so this is inference. In a copy with 2,000 hosts, the last hosts to finish kept their links 97 to 98% full: all their delay was VMs of up to 79 GiB that were sent twice.
The busiest host needs about 145 s, and each such loss adds 27 s. With four, its other VMs pass the deadline of 240 s, and the run did show six that ran out of time. The drain then starts those from their first byte.
With two minutes to start the fleet and 40 s before the drain, that passes the 500 s after which the run was stopped. We found no hang.
