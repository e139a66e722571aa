"""Another tenant fills a stock etcd to its quota, which stops puts but not reads. The controller is restarted. It cannot write the
timeline that it must begin before it trusts the store, so it answers no read until there is room. Needs `etcd` and `etcdctl` on
PATH. With --control, the controller is not restarted."""

import os
import subprocess
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site
from rig.stock_etcd import move_to_stock_etcd


def main():
    with Site("--hosts", 1) as c:
        etcd = move_to_stock_etcd(c, f"--quota-backend-bytes={8 << 20}")
        put = lambda i: subprocess.run(
            ["etcdctl", "--endpoints", etcd, "put", f"/other/{i}"],
            input=b"x" * 500_000,
            env={"PATH": os.environ["PATH"]},
            capture_output=True,
        ).returncode
        assert any(put(i) for i in range(100)), "etcd did not fill up"
        if "--control" not in sys.argv:
            c.restart("controller-0")
        time.sleep(5)
        return not wait(lambda: c.run("vm", "list", "--timeout", "3s", check=False).returncode == 0, 10)


finish(main)
