"""An operator replaces a host's certificate: he copies the new files in as root, and a moment later gives them to the service's
user. One peer connects in between, when the agent cannot read the key. The agent notes that it has seen these files, and a change of
owner does not count as a change, so it never tries them again. Its link to the controller does, so the host is listed as
up. But it shows other hosts the old certificate until it restarts; once that is revoked or has expired, no VM can
move to or from it. With --control, nobody connects in between. Needs root, and setpriv to run the agent without root's privileges."""

import json
import os
import shutil
import socket
import sys
import time

from rig.cluster import finish
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        state = c.state()
        program = next(p for p in state["programs"] if p["name"] == "host-1")
        program["command"] = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", *program["command"]]
        json.dump(state, open(c.dir + "/cluster.json", "w"))
        c.restart_agent("host-1")
        own, old, new = c.dir + "/certs/host-host-1", c.top + "/old", c.top + "/pki"
        shutil.copytree(own, old)
        shutil.copytree(c.dir + "/certs/authorities", new + "/authorities")
        c.run("certs", "--dir", new, "--role", "host", "host-1")

        for name in ("tls.key", "tls.crt"):
            os.chown(f"{new}/host-host-1/{name}", 65534, 65534)  # Somebody else's than the agent's.
            os.rename(f"{new}/host-host-1/{name}", f"{own}/{name}")
        if "--control" not in sys.argv:
            host, port = c.flag("host-1", "--listen").split(":")
            socket.create_connection((host, int(port))).close()
        time.sleep(1)
        for name in ("tls.key", "tls.crt"):
            os.chown(f"{own}/{name}", 0, 0)

        time.sleep(10)
        c.run("revoke", old)
        time.sleep(6)
        c.say("host", "list")
        moved = c.say("migrate", "db", "--to", "host-1", "--deadline", "5s")
        return not moved or moved.returncode != 0


finish(main)
