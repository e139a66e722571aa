# How `baton down` knows which processes are its own

**Problem.** VMs outlive their agent on purpose, so they are nobody's children when `baton down` runs. Several clusters
run side by side, with the same program names and the same host names, and `baton up` has no privileges.

| Option | Why not |
| --- | --- |
| By name or command line | Another cluster's match |
| Recorded pids | They miss the VMs, and a pid is reused |
| A cgroup | Exact, but needs privileges or a user's systemd |
| A resident supervisor, as a subreaper | One more process that can die, after which the problem is the same |
| The session alone | Its number is reused once it is empty, as after a reboot |
| The working directory alone | It would end an operator's shell that was reading a log there |

**Chosen.** The session and the working directory together. Each program starts with its own of both, and descendants
inherit them. A process is signalled through a pidfd, after it is checked again. The price is that no program may change
directory or call `setsid`. The other options were ruled out on paper; `tests/cli/test_local_cluster.py` checks this one
with an orphaned VM, a second cluster, and a visitor in the directory.

**What failed.** `baton up` polled a starting controller on one gRPC channel. On a loaded machine it once gave up after
90 s with "Socket closed", and tests that start clusters took up to 20 s. Our reading is that calls on a failed channel
end at once, so only gRPC's 5 s backup poller drove the next TLS handshake, until the server timed it out. With a new
channel for each try, the slowest of those tests took 5 s at about the same load.
