"""Moves a new cluster of one controller onto Debian's etcd, as docs/install.md's "On a stock etcd" allows. Needs `etcd` on PATH."""

import json
import os
import re
import shutil
import subprocess
import urllib.request
from rig.ports import free_port


def move_to_stock_etcd(c, *etcd_flags):
    """Returns etcd's address."""
    clients, peers = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    etcd = subprocess.Popen(
        [
            "etcd",
            f"--data-dir={c.top}/etcd",
            f"--listen-client-urls={clients}",
            f"--listen-peer-urls={peers}",
            f"--advertise-client-urls={clients}",
            f"--initial-advertise-peer-urls={peers}",
            f"--initial-cluster=default={peers}",
            *etcd_flags,
        ],
        env={"PATH": os.environ["PATH"]},
        stderr=subprocess.DEVNULL,
    )
    c.undo += [etcd.wait, etcd.kill]
    c.run("down", "--keep")
    state = c.state()
    command = next(p for p in state["programs"] if p["name"] == "controller-0")["command"]
    del command[command.index("--store-certs") : command.index("--store-certs") + 2]
    command[command.index("--store") + 1] = clients.removeprefix("http://")
    command += ["--etcd-prefix", "/baton/", "--etcd-insecure"]
    json.dump(state, open(c.dir + "/cluster.json", "w"))
    hosts = [p["name"] for p in state["programs"] if p["name"].startswith("host-")]
    for host in hosts:
        shutil.rmtree(f"{c.dir}/{host}/data")
    c.start("controller-0")
    c.run("cluster", "create", state["id"], "--timeout", "40s")
    c.start(*hosts)
    for host in hosts:
        c.await_host(host, "UP")
    return clients


def metric(c, series):
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{c.flag('controller-0', '--metrics')}/metrics"
    )
    return float(re.search(f"^{re.escape(series)} (.+)", page.read().decode(), re.M)[1])
