"""Baton runs on a stock etcd that has another tenant. That etcd is restored from its own snapshot, and the other tenant is back at
work before Baton's controller is. Every host is up all along, and holds signed proof of the lost writes. But the other tenant has
used up those revisions, so Baton takes the proofs for part of the store's history, and notices nothing. The VM is started again on
its old host, and runs twice. Once that stale copy has migrated, Baton kills the real one, and a confirmed write is gone for good.
With --control the other tenant is idle, and the rollback is noticed. Needs etcd and etcdctl."""

import contextlib
import http.client
import json
import subprocess
import time

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.ports import free_address
from rig.site_events import SMALL


class StockEtcd:
    def __init__(self, c):
        self.address, peer = free_address(), free_address()
        self.c, self.process = c, None
        self.member = ["--name=m", f"--initial-advertise-peer-urls=http://{peer}", f"--initial-cluster=m=http://{peer}"]
        self.urls = [
            f"--listen-peer-urls=http://{peer}",
            f"--listen-client-urls=http://{self.address}",
            f"--advertise-client-urls=http://{self.address}",
        ]
        c.undo.append(self.stop)

    def start(self, data):
        self.process = subprocess.Popen(
            ["etcd", "--data-dir", data, *self.member, *self.urls], cwd=self.c.top, stderr=subprocess.DEVNULL
        )
        assert wait(lambda: self.ctl("endpoint", "health") == 0, 30)

    def stop(self):
        self.process.kill()
        self.process.wait()

    def ctl(self, *args):
        return subprocess.run(
            ["etcdctl", "--endpoints", self.address, *args], cwd=self.c.top, capture_output=True
        ).returncode

    def other_tenant_writes(self):
        """Returns etcd's revision."""
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=10)) as connection:
            connection.request("POST", "/v3/kv/put", json.dumps({"key": "b3RoZXI=", "value": "MQ=="}))
            return int(json.load(connection.getresponse())["header"]["revision"])


def move_to(etcd, c):
    hosts = ("host-0", "host-1", "host-2")
    for name in (*hosts, "controller-0", "store-0"):
        c.stop(name)
    for host in hosts:
        c.wipe(host, "data")
    state = c.state()
    command = next(p for p in state["programs"] if p["name"] == "controller-0")["command"]
    del command[command.index("--store-certs") : command.index("--store-certs") + 2]
    command[command.index("--store") + 1] = etcd.address
    command += ["--etcd-prefix", "/teams/baton/", "--etcd-insecure"]
    json.dump(state, open(c.dir + "/cluster.json", "w"))
    c.start("controller-0")
    c.run("cluster", "create", state["id"])
    c.start(*hosts)
    for host in hosts:
        c.await_host(host, "UP")


def main():
    with Fleet("--hosts", 3) as c:
        etcd = StockEtcd(c)
        etcd.start("first")
        move_to(etcd, c)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        assert etcd.ctl("snapshot", "save", "snapshot") == 0
        c.run("migrate", "db", "--to", "host-1")
        c.run("vm", "write", "db", 1, 222)
        real = c.vm_pid("host-1", "db")
        time.sleep(2)

        c.stop("controller-0")
        lost_up_to = etcd.other_tenant_writes()
        etcd.stop()
        assert etcd.ctl("snapshot", "restore", "snapshot", "--data-dir", "second", *etcd.member) == 0
        etcd.start("second")
        if not CONTROL:
            writes = next(n for n in range(1, 5000) if etcd.other_tenant_writes() > lost_up_to)
            print("the other tenant made", writes, "writes")
        c.start("controller-0")
        twice = c.runs_twice("db", 12)
        c.say("cluster", "show")
        if twice:
            c.await_vm("db", "RUNNING")
            c.run("migrate", "db", "--to", "host-2")
            c.restart("controller-0")
            wait(lambda: not alive(real), 10)
        c.say("vm", "list")
        print("the real copy is alive:", alive(real))
        noticed = wait(lambda: c.ask("cluster", "show").get("restore", "0") != "0" and c.serves("db", 1, 222), 30)
        return twice or not noticed


finish(main)
