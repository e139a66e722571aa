"""The runbook's file `revoked` is saved with a byte order mark, by an operator whose store-client certificate was stolen.

The member keeps its old list, so the stolen certificate still reads the whole store. At its next restart it does not come back.
Its message does not name the mark or a line, and the file looks right. With --control the file has no mark.
"""

import signal
import subprocess
import sys

from rig.cluster import finish, wait
from support.cluster import Cluster, baton


def shows():
    with Cluster() as cluster:
        stolen = baton("certs", "--dir", cluster.dir / "certs", "--role", "store-client", "backups").stdout.strip()
        line = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", f"{stolen}/tls.crt"], text=True)
        log = cluster.dir / "store-0/log"
        starts = lambda: log.read_text().count('"message":"serving"')
        mark = "" if "--control" in sys.argv else "\ufeff"
        (cluster.dir / "certs/store-store-0/revoked").write_text(mark + line, encoding="utf-8", newline="\r\n")
        wait(lambda: starts() > 1, 20)
        store = ("--store", cluster.flag("controller-0", "--store"), "--store-certs", stolen, "--timeout", "5s")
        got_in = baton("cluster", "backup", cluster.dir / "copy", *store, status=None).returncode == 0
        before = starts()
        cluster.kill("store-0", signal.SIGTERM)
        cluster.start_only("store-0")
        serves = wait(lambda: starts() > before, 20)
        print(f"The revoked certificate got in: {got_in}. The member serves after a restart: {serves}.")
        print("Its log ends with", log.read_text().splitlines()[-1])
        return got_in or not serves


finish(shows)
