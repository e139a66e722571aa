"""`baton certs` makes the cluster's authority, and a certificate, which is installed on another machine. Then the machine that
issued them loses power. Nothing was synced, so the authority's key is gone or empty, and nobody can make it again. No
later certificate works with those that were installed. With --control, the disk is synced before the power goes."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import rig
from rig.cluster import finish

sys.path.append(str(Path(rig.__path__[0]).resolve().parents[2] / "tools"))
from workload.machine.disk import LoopDisk


def main():
    # A namespace that somebody else made meanwhile would keep the filesystem mounted, and it could not come back.
    if "--inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
    with tempfile.TemporaryDirectory(prefix="baton-adv-") as top:
        root = Path(top, "disk")
        disk = LoopDisk(root, 256 << 20)
        pki = disk.data / "pki"
        issue = lambda role, name: subprocess.run(["baton", "certs", "--dir", pki, "--role", role, name]).returncode
        try:
            assert issue("controller", "controller-0") == 0
            installed = (pki / "controller-controller-0/ca.crt").read_text()
            if "--control" in sys.argv:
                subprocess.run(["sync", "--file-system", root], check=True)
            disk.cut_power()
            disk.restore_power()
            print("left:", {path.name: path.stat().st_size for path in pki.glob("authorities/*")})
            print("the next `baton certs` exits with", status := issue("host", "host-0"))
            same = status == 0 and (pki / "host-host-0/ca.crt").read_text() == installed
            print("it has the authority that was installed:", same)
            return not same
        finally:
            disk.cut_power()
            subprocess.run(["umount", root])


finish(main)
