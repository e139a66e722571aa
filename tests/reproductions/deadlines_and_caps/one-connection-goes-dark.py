"""In precopy, one data connection between two hosts stops passing packets, as when one of several equal paths fails. Any new
connection would work, and a third host is idle. But pings go by another connection, so the transfer is neither resumed nor
retried: it stands still until its deadline. Needs root, for a network namespace of its own, and iptables and ss."""

import os
import re
import subprocess
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site


def busiest_port_toward(address):
    listing = subprocess.run(["ss", "-Htni", "dst", address], check=True, capture_output=True, text=True).stdout
    flows = re.findall(r"127\.0\.0\.1:(\d+) .*\n.*bytes_sent:(\d+)", listing)
    return max(flows, key=lambda flow: int(flow[1]))[0]


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        c.run("vm", "write", "db", 1, 111)
        c.run("host", "set", "host-0", "--cap", "100Mbit/s")  # About 6 s.
        time.sleep(2)
        c.run("migrate", "db", "--deadline", "45s", "--no-wait")
        time.sleep(2)
        migration = c.ask("migration", "show", "db")
        assert migration["state"] == "RUNNING"
        port = busiest_port_toward(c.flag(migration["destination"], "--listen"))
        subprocess.run(["iptables", "-A", "INPUT", "-p", "tcp", "--sport", port, "-j", "DROP"], check=True)
        time.sleep(20)
        c.say("migration", "list")
        assert wait(lambda: c.ask("migration", "show", "db").get("state") in ("COMPLETED", "FAILED"), 60)
        migration = c.ask("migration", "show", "db")
        print(migration["state"], "after", migration["attempts"], "attempts", migration.get("failure", ""))
        assert wait(lambda: c.serves("db", 1, 111), 10)
        return migration["state"] != "COMPLETED" or c.runners("db") == ["host-0"]


if sys.argv[1:] != ["inside"]:
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
finish(main)
