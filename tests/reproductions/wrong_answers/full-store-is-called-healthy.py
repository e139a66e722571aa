"""`baton_store_healthy` is "1 while this controller can write to the store", and BatonStoreUnavailable pages when it has been 0 for 30 s;
on a stock etcd that is the only alert about a full store. Another tenant fills etcd to its quota, so no guest's write is confirmed and no
change can be made. Somebody has `baton host list --watch` open (the web page reads as often). The metric stays 1 throughout, because an
answered read counts. Needs `etcd` and `etcdctl` on PATH. With --control, nobody is looking."""

import os
import subprocess
import sys
import time

from rig.cluster import finish
from rig.site_events import SMALL, Site
from rig.stock_etcd import metric, move_to_stock_etcd


def main():
    with Site("--hosts", 2) as c:
        etcd = move_to_stock_etcd(c, f"--quota-backend-bytes={8 << 20}")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        looking = subprocess.Popen(
            ["sleep", "100"] if "--control" in sys.argv else ["baton", "--dir", c.dir, "host", "list", "--watch"],
            stdout=subprocess.DEVNULL,
        )
        try:
            put = lambda i: subprocess.run(
                ["etcdctl", "--endpoints", etcd, "put", f"/other/{i}"],
                input=b"x" * 500_000,
                env={"PATH": os.environ["PATH"]},
                capture_output=True,
            ).returncode
            assert any(put(i) for i in range(100)), "etcd did not fill up"
            time.sleep(5)
            samples, writes = [], set()
            for _ in range(40):
                change = subprocess.Popen(["baton", "--dir", c.dir, *"vm set db --priority 1 --timeout 1s".split()])
                time.sleep(1)
                writes.add(change.wait())
                samples.append(int(metric(c, "baton_store_healthy")))
            print("the changes exit with:", writes, "\nbaton_store_healthy, each second:", "".join(map(str, samples)))
            assert 0 not in writes, "the store still takes writes"
            return "0" * 30 not in "".join(map(str, samples))
        finally:
            looking.kill()


finish(main)
