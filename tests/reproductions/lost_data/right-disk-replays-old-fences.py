"""The store comes up on an old disk, and is put back on the right one, as the runbook says. Running VMs are then killed.

On the right disk, hosts were once powered off and truly fenced; they have long been back, and run VMs. If the store is away for
under 1.5 s, a controller takes it for the one that it had, and goes on with its watch from the revision that it had reached. So
it is fed the right disk's past as news, sees the old fences, and tells the hosts' present runs that they are fenced. The agents
kill their VMs and exit. Restarting the members on
the right disks takes about 1.1 s, which is quick enough. So that a busy machine can show it too, here each disk has a member of
its own, and the right one is only frozen while the wrong one serves. It is a race, which is tried on up to three clusters.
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

CONTROLLERS = [f"controller-{i}" for i in range(6)]
HOSTS = [f"host-{i}" for i in range(1, 6)]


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
    with Site("--hosts", 6, "--racks", 6, "--controller-count", len(CONTROLLERS)) as site:
        vms = {f"db-{i}": host for i, host in enumerate(HOSTS)}
        site.run("vm", "create", "db", "--count", len(vms), "--on", "host-0", *SMALL)
        both = site.flag("controller-0", "--store") + "," + add_member_on_a_copy(site)
        for name in CONTROLLERS:
            site.set_flag(name, "--store", both)
            site.stop(name)
        site.start(CONTROLLERS[0])
        time.sleep(9)
        site.keep_notes(*range(150))  # Ordinary work, so that the right disk is well ahead of the old one.
        for vm, host in vms.items():
            site.power_off(host)
            site.run("host", "fence", host, "--powered-off", "--run", site.json("host", "show", host)["run"])
            site.start(host)
            site.await_host(host, "UP")
            site.run("migrate", vm, "--to", host)
        pids = {vm: site.vm_pid(host, vm) for vm, host in vms.items()}
        right = [site.program("store-0")["pid"], *site.pids("etcd")]
        signal_right = lambda number: [os.kill(pid, number) for pid in right]
        signal_right(signal.SIGSTOP)
        try:
            site.stop(CONTROLLERS[0])  # The others take over, or the fault would end them instead of the VMs.
            site.start("wrong", *CONTROLLERS[1:])
            for vm, host in vms.items():
                assert site.managed_write(host, vm, 1, 7, 30), "no write on the old disk"
            time.sleep(2)
            for pid in {site.program("wrong")["pid"], *site.pids("etcd")} - set(right):
                with contextlib.suppress(ProcessLookupError):  # An etcd dies with its supervisor.
                    os.kill(pid, signal.SIGKILL)
            time.sleep(3 if "--control" in sys.argv else 0)
        finally:
            signal_right(signal.SIGCONT)
        ended = lambda: [vm for vm, pid in pids.items() if not alive(pid)]
        wait(ended, 5) and time.sleep(3)
        print("VMs whose only copy was ended:", ended())
        for vm in ended()[:1]:
            site.start(*[host for host in HOSTS if not alive(site.program(host)["pid"])])
            wait(lambda: site.runners(vm) or site.run("vm", "recover", vm, check=False).returncode == 0, 10)
            for host in wait(lambda: site.runners(vm), 5):
                print(f"slot 1 of {vm}, confirmed as 7, reads", site.guest(host + "/run", vm, "read 1"))
        return ended()


finish(lambda: any(trial() for _ in range(3)))
