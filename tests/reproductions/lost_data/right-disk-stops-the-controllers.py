"""The store comes up on an old disk, and is put back on the right one, as the runbook says. The controllers then exit for good.

If the store is away for under 1.5 s, a controller takes it for the one that it had, and goes on with its watch from the revision
that it had reached. It is fed the other disk's history, finds in that the beats of its own earlier process, and exits with status
78: "another controller is running under this name", at its own address. systemd does not start it again. Restarting the members
on the right disks takes about 1.1 s, which is quick enough. So that a busy machine can show it too, here each disk has a member
of its own, and the right one is only frozen while the wrong one serves. It is a race, which is tried on up to three clusters.
With --control, the store is away for 3 s.
"""

import contextlib
import json
import os
import signal
import socket
import sys
import time

from rig.cluster import alive, finish, wait
from rig.site_events import SMALL, Site

CONTROLLERS = [f"controller-{i}" for i in range(7)]


def add_member_on_a_copy(site):
    """Returns its address. It is a store of one, like the first."""
    site.copy_store_disk("old")
    # It also listens on the port after its peers'. On 127.0.0.1, any outgoing connection may have taken that.
    ip = f"127.{64 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    with socket.create_server((ip, 0)) as client, socket.create_server((ip, 0)) as peer:
        address, peer_port = f"{ip}:{client.getsockname()[1]}", peer.getsockname()[1]
    state = site.state()
    state["programs"].append({"name": "wrong", "command": site.program("store-0")["command"], "pid": 0})
    json.dump(state, open(site.dir + "/cluster.json", "w"))
    os.mkdir(site.dir + "/wrong")
    site.set_flag("wrong", "--members", f"store-0={address}:{peer_port}")
    site.set_flag("wrong", "--data-dir", site.top + "/old")
    return address


def trial():
    with Site("--hosts", 2, "--controller-count", len(CONTROLLERS)) as site:
        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert site.guest("host-0/run", "db", "write 1 7") == "ok"
        both = site.flag("controller-0", "--store") + "," + add_member_on_a_copy(site)
        for name in CONTROLLERS:
            site.set_flag(name, "--store", both)
            site.restart(name)
        time.sleep(12)
        right = [site.program("store-0")["pid"], *site.pids("etcd")]
        signal_right = lambda number: [os.kill(pid, number) for pid in right]
        signal_right(signal.SIGSTOP)
        try:
            time.sleep(2)
            site.start("wrong")
            assert wait(lambda: site.serves("db", 1, 7), 30), "db does not serve from the old disk"
            time.sleep(1)
            for pid in {site.program("wrong")["pid"], *site.pids("etcd")} - set(right):
                with contextlib.suppress(ProcessLookupError):  # An etcd dies with its supervisor.
                    os.kill(pid, signal.SIGKILL)
            time.sleep(3 if "--control" in sys.argv else 0)
        finally:
            signal_right(signal.SIGCONT)
        gone = lambda: [name for name in CONTROLLERS if not alive(site.program(name)["pid"])]
        if not wait(gone, 3):
            assert wait(lambda: gone() or site.serves("db", 1, 7), 30), "db does not serve from the right disk"
        time.sleep(1)
        print("controllers that have exited:", gone(), *[site.log(name, '"error"')[-1] for name in gone()[:1]])
        return gone()


finish(lambda: any(trial() for _ in range(3)))
