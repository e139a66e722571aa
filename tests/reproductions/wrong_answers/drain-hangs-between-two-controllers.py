"""Two controllers each reach the store and every host, but not each other. A drain of a host that is attached to the one
which is not the planner then starts nothing, for ever, and no deadline ends it. It says that it is "waiting for a
destination with room", while two empty hosts are up; the runbook's answer to that is to add a host. It is mended if the
drain ends. The cut is made by
having each controller advertise a port on which nothing listens. With --control they can reach each other."""

import contextlib
import socket
import sys
import urllib.request

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3, "--controller-count", 2) as c:

        def metrics(name):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with contextlib.suppress(OSError):
                return opener.open(f"http://{c.flag(name, '--metrics')}/metrics", timeout=2).read().decode()
            return ""

        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        names = ["controller-0", "controller-1"]
        assert wait(lambda: any("\nbaton_controller_sessions 3" in metrics(name) for name in names), 30)
        planner, home = sorted(names, key=lambda name: "\nbaton_controller_sessions 3" in metrics(name))
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            for name in names:
                c.stop(name)
                if "--control" not in sys.argv:
                    c.set_flag(name, "--advertise", f"127.0.0.1:{closed.getsockname()[1]}")
            for host in ("host-0", "host-1", "host-2"):
                c.stop(host)
            c.start(planner)
            assert wait(lambda: "\nbaton_controller_planner 1" in metrics(planner), 30)
            c.start(home)
            for host in ("host-0", "host-1", "host-2"):
                c.set_flag(host, "--controllers", c.flag(home, "--listen"))
                c.start(host)
            assert "--control" in sys.argv or wait(lambda: "\nbaton_controller_sessions 3" in metrics(home), 30)
            assert wait(lambda: c.serves("db", 1, 111), 20)
            drain = c.json("drain", "host-0", "--deadline", "5s", "--no-wait")["name"]
            over = wait(lambda: c.ask("drain", "show", drain).get("state", "RUNNING") != "RUNNING", 45)
            c.say("drain", "show", drain)
            c.say("host", "list")
            return not over


finish(main)
