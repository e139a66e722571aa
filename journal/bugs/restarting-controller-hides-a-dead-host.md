# A controller that kept restarting hid a dead host

In the audit with seed 371000, a host that had been destroyed was listed as up for 26 s, while controllers were killed
and paused. Migrations to it were accepted, and the operator's fence waited all that time. With one controller of three
in a crash loop the wait never ends, and the dead host's VMs stay down.

A host is called unreachable some seconds after its rack's controller begins to miss it. Every change in the set of live
controllers starts that wait again (`Reachability::on_shards_changed`), even where the rack has not changed hands. That
did little harm until a fence had to wait for the host to be unreachable.

A controller now keeps the time at which it first missed a host, whoever serves that rack meanwhile, and extends its wait to
at most twice the usual time from then. The cost: a host that is only ever attached to the restarting controller may be called
unreachable for a moment.

The script of this name shows it.
