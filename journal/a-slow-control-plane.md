# A slow control plane must cost only time

Two open problems had one cause: under a large drain, the controllers were slow, and then acted on their own slowness.

## Retries behind starts

In the audit's peak seed 305, a retry was opened 7.7 s after its attempt was withdrawn. The logs show the drain's starts
slowing to a trickle, the planner being taken for dead 2 s later, and its successor opening 2,000 at about 300 a second.
Starts, retries and the planner's own beats all shared one queue to the store, which a drain filled with up to 4,096
writes; and retries shared one queue of reviews with every attempt that had just been opened.

| Option | Verdict |
| --- | --- |
| A priority in the store's client | Not built. It helps neither at etcd, nor on the controller's thread |
| A fixed window of starts | Not built. 512 is 1.7 s of such a store, and a retry takes three writes in a row |
| **A window of 128, doubling while answers take under 200 ms; and two queues of reviews** | Kept |

With a simulated store that takes 3 ms a write, a retry just after a drain of 2,000 began was not open 2 s later, and the
drain had opened 1,420 after 8 s, since the rest timed out and were tried again. Now the retry is open, and so are all
2,000. On real controllers and etcd, with hollow hosts, opening 2,000 took 0.26 to 0.69 s before, and 0.29 to 0.76 s
after, in turn on 12 cores that were busy with other work. Seed 305 then passed the audit at `--peak 400`, and [later](audit.md#the-third-audit) at 2,000.

## Attempts withdrawn from healthy hosts

The planner withdrew an unarmed attempt as soon as either host was called unreachable. But that says only that no
controller hears the host, and a starved controller hears nobody. Longer timeouts would only move the line.

The hosts already know better: each ends the attempt after 3 s of its peer's silence, a second before a controller would
say anything. So the withdrawal did good in one case, a destination that never hears of the attempt, and it is kept for
that. It also kept a VM from moving to a host where its guest could confirm no write; now the attempt is not armed
meanwhile. A third of the deadline bounds the wait, counted only while the other host is heard and the store is prompt.

| | Before | After |
| --- | --- | --- |
| `StarvedControlPlane` in the simulator: seeds of 60 that lost an attempt | 23 | 0; the same 23 call a host unreachable |
| `workloads/shapes/slow-control.toml`, seeds 1 to 3: attempts withdrawn | 26, 16, 18 | 0, 0, 0 |
| Hosts called unreachable | 44, 20, 29 | 15, 11, 15 |
| Drain, s | 155 (and a migration ran out of time), 108, 151 | 43, 43, 43 |
| Sent over state | 3.25, 1.81, 2.08 | 1.00, 1.00, 1.00 |

A dead host is left as promptly: on `faults.toml`, seeds 31 and 32, the outage after a heal had a p99 of 0.37 and 0.41 s.
The simulator passed 335,037 migrations on new seeds, 31000001 to 31005396.

Healthy hosts are still *called* unreachable, and get no new attempt until they are heard again. `drain-2000.toml` on too
few cores was not run for this.
