# A full store lists dead hosts as up and dead VMs as running

Found by an independent test of the operator's tools, on 7f6ed569. It is open, and no fix has been tried. `full-store-lists-dead-vms-as-running` shows it.

**How it shows.** The store is at its quota. One host loses its power, and a VM's process on another dies. For as long as the store stays full (20 s in the script, 45 s and a
controller's restart in a run with three members) `host list` says `up`, `vm list` says `running` with no note, `vm list --down` is empty, and `cluster show` says
`State: ready, VMs down: 0` with no advice. All exit with 0. With the store *down*, the same reads are refused instead.

**How often.** 3 of 3 (stores of one and of three); the control is right within 4 s.

**Cause.** Views come only from records, and `unreachable` and `STOPPED` are puts (`control/hosts/reachability.cc:154`, `control/hosts/host_writes.cc` `try_change`), which
`store/committer.cc:135` holds back. Reads go on, since the barrier has no put. The controller knows both facts (the session has ended; `context.healthy()` is false,
`control/state/context.cc:76`), but neither `Views` nor `cluster_view` (`control/api/api_cluster.cc:239`) uses them. These small writes could have `may_exceed_quota`, as events do.
