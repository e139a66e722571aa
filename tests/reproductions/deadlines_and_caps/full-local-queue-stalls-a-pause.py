"""The source's own queue refuses a packet now and then, as a short one does when a link's other channels fill it. Linux does not
count that as a loss. If the connection has nothing else in flight, it tries again only after 200 ms, and the pause overruns.
Here every other large packet is refused. The shortest of three pauses counts, so that a busy machine cannot be the cause.
With `--control`, none is refused. Needs root, for a network namespace of its own, and iptables."""

import sys

from rig.cluster import wait
from rig.data_path import ending_of, in_own_network, peer_port, sh
from rig.migration_probe import Lab


def main():
    with Lab("--hosts", 2) as c:
        spec = "memory_mib = 0.125\n[[vms.devices]]\ninitial_mib = 0.01\nfinal_kib = 7"
        vms = [c.create(name, "host-0", spec) for name in ("a", "b", "c")]
        if sys.argv[1:] != ["--control"]:
            large = ("-p", "tcp", "--dport", peer_port(c, "host-1"), "-m", "length", "--length", "2000:")
            every_other = ("-m", "statistic", "--mode", "nth", "--every", 2, "--packet", 0)
            sh("iptables", "-A", "OUTPUT", *large, *every_other, "-j", "DROP")
        pauses = []
        for vm in vms:
            c.run("migrate", vm, "--pause-budget", "5s", "--no-wait")
            assert ending_of(c, vm, 60)["state"] == "COMPLETED"

            def pause_ms():
                return int(c.ask("migration", "show", vm).get("tally", {}).get("pause_us", 0)) / 1000

            assert wait(pause_ms, 10)
            pauses.append(pause_ms())
        print("the pauses took", pauses, "ms")
        return min(pauses) >= 190


in_own_network(main)
