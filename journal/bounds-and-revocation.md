# Bounds on callers, and certificates that stop being good

## The problem

Four reproductions, each on a cluster from `baton up`:

- A host appended 2 MiB entries to its own VM's journal until every member's disk was full.
- A host put 5 MiB in an unknown field of its statistics. Protobuf keeps such fields, so they reached the VM's record, and
  the write that would have ended the migration was too large for etcd. It was retried for ever.
- A viewer's watches each kept an 8 MiB filter, which the controller's one thread searched for every migration.
- An operator's connection could still fence a host after its certificate had expired and its authority had been replaced.

The first three are one fault: sizes were checked where someone had thought of it. The fourth is how TLS works.

## Fields

| Option | Why not |
| --- | --- |
| More checks in `validation.cc` | Each new field would be unbounded until someone remembered it |
| Options in the `.proto` files | They would be in the public API, and in the messages that every VM's process links |
| **A walk by reflection, with defaults and a short table** | Chosen. A new field is bounded before anyone thinks of it |

A walk comes too late on its own: 8 MiB of one-byte enum values is 32 MiB once parsed. So the API and hosts' streams take
bytes from gRPC, and check the caller and the size first. Explanations are cut short and not refused, because an honest
host repeats what its peer said, and must not lose its stream for that.

A journal needed a total. A byte count in the store would have put a read, or one more guess, into every append. But both
kinds of VM process already write a snapshot whenever they pass a multiple of 64 inputs. Requiring that bounds the journal
with no state at all.

## The controller's thread

A share for each caller, such as a quarter of the thread, would slow an operator who creates a fleet's VMs while nobody
else wants it. And a read's cost is known only after it has waited for a fresh mirror, by when a whole burst has been
admitted. So calls queue at the point where they do their work, callers take turns, and the queue yields every 5 ms. A
greedy caller can keep an idle thread busy, but nobody waits behind more than one slice and one call.

## Ending a connection

gRPC 1.51 cannot close one connection. Refusing its calls is not enough: an honest client whose files were replaced would
go on using the old connection, and be refused for ever. A maximum age for all connections would have 40,000 hosts
reconnect on a timer, and leave a stolen certificate working until then. The controller already accepts its own sockets, so
it remembers each descriptor with the kernel's cookie for the socket, and shuts the socket down. It keeps no duplicate,
since descriptors limit how many hosts it can serve.

gRPC gives the certificate as PEM, and OpenSSL 3.0 took 195 µs to parse one. In a library context with no algorithms it
skips the key, and took 18 µs (2,000 times each, CPU time). Signatures are verified again only after an authority has gone.

Revocations are records in the store, and not a CRL: signing one needs the authority's key, which is kept off the
cluster's machines.

## What it costs

`fleet.toml` cut down to 3,000 hosts, one controller, 30 s of migrations and no faults. One run each, on a machine with
a load of about 40 on 32 cores. The second build also has a few other changes.

| | Controller's cores, mean | Memory | API p50 | API p99 | Drain |
| --- | --- | --- | --- | --- | --- |
| d48674e | 0.39 | 399 MiB | 7.5 ms | 27.6 ms | 126.9 s |
| With bounds and checks | 0.41 | 403 MiB | 8.6 ms | 31.7 ms | 126.9 s |

One run each cannot tell those differences from noise. No connection was ended and no message refused. It has not been
measured at 40,000 hosts.

## What we got wrong

- Checking a certificate when a call arrives is not enough. A controller that has just started holds the call until its
  mirror is fresh, and only then knows of the revocation. So the check is made again at that point.
- A host that keeps its stream after its files are replaced keeps the alert on expiry firing, and all such hosts would
  reconnect together when the old authority went. So each reconnects once, when its own certificate changes.
- Web passes were checked against only the first authority in `ca.crt`, so they would have failed while one replaced another.
