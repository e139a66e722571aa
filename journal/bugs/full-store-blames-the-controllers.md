# At the quota, every change says that no controller answered

Found by an independent test of the operator's tools, on 7f6ed569. It is open. One fix was tried: `Committer::on_tick` set `Outcome::full`, and `Calls::commit` answered it. The call still ran into its deadline, which was not traced. `full-store-blames-the-controllers` shows it.

**How it shows.** The store is at its quota; the controller is up, answers reads at once, and has logged `the store has reached its quota`. `baton revoke` (or `vm delete`, or any change)
waits out its timeout and ends with 5: "no controller answered ... Check that they run, and that --controllers and --certs are this cluster's". `cluster show` says `ready`, with no advice.
So a stolen certificate also cannot be revoked while the store is full, and nothing tells the operator why.

**How often.** 3 of 3; the control passes. Minor.

**Cause.** `store/committer.cc:82` fails such a put with a bare `Outcome{}` (unknown, `full` not set), so `control/requests/calls.cc:266` takes it for a lost answer and retries until the
caller's deadline. `cluster_view` (`control/api/api_cluster.cc:240`) has no advice for a full store.
