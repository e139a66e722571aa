"""One data connection stops passing packets in precopy, as when one of several equal routes fails. Pings go by another
connection and are still answered, yet the transfer goes on within seconds, in the same attempt.

The test runs this file in a network namespace of its own, where it may drop packets.
"""

import os
import re
import shutil
import subprocess
import sys

import pytest
from support.cluster import PATIENCE_S, Cluster, eventually

UNSHARE = ["unshare", "--map-root-user", "--net"]
# The stall is noticed after 3 s, and what is left takes about 5 s under the cap. TCP would try for 15 minutes.
COMPLETES_WITHIN_S = 20


def port_that_has_sent(least_bytes, toward):
    listing = subprocess.run(["ss", "-Htni", "dst", toward], check=True, capture_output=True, text=True).stdout
    flows = re.findall(r"127\.0\.0\.1:(\d+) .*\n.*bytes_sent:(\d+)", listing)
    return next((port for port, sent in flows if int(sent) >= least_bytes), None)


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster("--hosts", "3") as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        cluster.run("vm", "write", "db", 1, 111)
        cluster.run("host", "set", "host-0", "--cap", "100Mbit/s")
        name = cluster.json("migrate", "db", "--deadline", "10m", "--no-wait")["name"]
        destination = cluster.await_state("migration", name, "RUNNING")["destination"]
        port = eventually(lambda: port_that_has_sent(8 << 20, cluster.flag(destination, "--listen")), "state to flow")
        subprocess.run(["iptables", "-A", "INPUT", "-p", "tcp", "--sport", port, "-j", "DROP"], check=True)

        eventually(lambda: cluster.host_of("db") == destination, "db to arrive", within_s=COMPLETES_WITHIN_S)
        assert cluster.await_state("migration", name, "COMPLETED")["attempts"] == 1
        assert "transfer_resumed" in (cluster.dir / "host-0/log").read_text()
        assert cluster.read("db", 1) == 111


def test_a_dark_connection_is_replaced_within_seconds_and_costs_no_attempt():
    if not shutil.which("iptables") or subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("this needs iptables, and a user who may make namespaces")
    settings = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([*UNSHARE, sys.executable, __file__], env=settings, check=True, timeout=5 * PATIENCE_S)


if __name__ == "__main__":
    main()
