"""One data connection to a legacy host stops passing packets. Such a transfer cannot be resumed, so docs/promises.md has it retried.
It is not: it stands still. Worse, the link stays in use, so a migration of another VM that begins ten seconds later is put on the
same dead connection, and fails at its deadline too, though any new connection would work. With `--control`, the connection is
reset instead, and both VMs move. Needs root, for a network namespace of its own, and iptables and ss."""

import re
import sys
import time

from rig.data_path import ending_of, in_own_network, sh
from rig.site_events import SMALL, Site


def busiest_port_toward(address):
    flows = re.findall(r"127\.0\.0\.1:(\d+) .*\n.*bytes_sent:(\d+)", sh("ss", "-Htni", "dst", address))
    return max(flows, key=lambda flow: int(flow[1]))[0]


def main():
    with Site("--hosts", 2, "--legacy-hosts", 1) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        c.run("vm", "create", "later", "--on", "host-0", *SMALL)
        c.run("host", "set", "host-0", "--cap", "100Mbit/s")  # About 6 s.
        time.sleep(2)
        c.run("migrate", "db", "--deadline", "45s", "--no-wait")
        time.sleep(2)
        assert c.ask("migration", "show", "db")["state"] == "RUNNING"
        verdict = ("REJECT", "--reject-with", "tcp-reset") if sys.argv[1:] == ["--control"] else ("DROP",)
        sh(
            "iptables",
            "-A",
            "INPUT",
            "-p",
            "tcp",
            "--sport",
            busiest_port_toward(c.flag("host-1", "--listen")),
            "-j",
            *verdict
        )
        time.sleep(10)
        c.run("migrate", "later", "--deadline", "30s", "--no-wait")
        states = [ending_of(c, vm, 60)["state"] for vm in ("db", "later")]
        return states != ["COMPLETED"] * 2


in_own_network(main)
