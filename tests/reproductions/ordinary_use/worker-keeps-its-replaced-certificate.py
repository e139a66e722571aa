"""A rollout's worker is in the middle of a host's maintenance while the authority is replaced in the runbook's three steps,
which give "each program and person" the new files. With --renewal only the operator's certificate is replaced, as install.md says,
and the old one is then revoked, which stands for its expiry.

The command line reads its certificate once. So the worker reaches no controller again, kills the command half way, and says
"Trying again" for ever, though any new command with the same --certs works. With --control the old files stay valid.
"""

import shutil
import subprocess
import sys
import time

from rig.cluster import finish
from support.cluster import PROGRAMS, Cluster, baton, environment, eventually

CONTROL = "--control" in sys.argv
HOLDERS = {"controller": ["controller-0"], "host": ["host-0", "host-1"], "operator": ["local"], "viewer": ["local"]}


def replace_authority(cluster):
    new = cluster.dir / "new-pki"
    for role, names in HOLDERS.items():
        baton("certs", "--dir", new, "--role", role, *names)
    folders = [f"{role}-{name}" for role, names in HOLDERS.items() for name in names]
    for folder in folders:
        with open(cluster.dir / "certs" / folder / "ca.crt", "a") as authorities:
            authorities.write((new / folder / "ca.crt").read_text())
    for files in (["tls.key", "tls.crt"], [] if CONTROL else ["ca.crt"]):
        time.sleep(5)
        for folder in folders:
            for file in files:
                shutil.copy(new / folder / file, cluster.dir / "certs" / folder)


def renew(cluster):
    shutil.copy(cluster.operator / "tls.crt", cluster.dir / "old.crt")
    baton("certs", "--dir", cluster.dir / "certs", "--role", "operator", "local")
    time.sleep(10)
    if not CONTROL:
        cluster.run("revoke", cluster.dir / "old.crt")


def shows():
    with Cluster("--hosts", "2") as cluster:
        begun, ended = cluster.dir / "begun", cluster.dir / "ended"
        command = f"touch {begun}; sleep 30; touch {ended}"
        words = ["rollout", "start", "kernel", "host-0", "--lease-time", "8s", "--timeout", "3s", "--exec", command]
        worker = subprocess.Popen([PROGRAMS / "baton", "--dir", cluster.dir, *words], env=environment())
        try:
            eventually(begun.exists, "the command to begin")
            (renew if "--renewal" in sys.argv else replace_authority)(cluster)
            time.sleep(35)
            state = cluster.json("rollout", "show", "kernel")["state"]
            print(f"the rollout is {state}; the command ended: {ended.exists()}; the worker's status: {worker.poll()}")
            return not (ended.exists() and worker.poll() == 0)
        finally:
            worker.kill()
            worker.wait()


finish(shows)
