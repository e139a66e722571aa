"""The key of one member of the store is stolen, and another member revokes it. That one refuses its calls, but its etcd still dials
it. So with the third member down, the vote of the revoked one confirms a write. With --control it is down too. Needs python3-grpcio."""

import subprocess
import sys

from rig.cluster import finish, pb, wait
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        stolen = c.flag("store-2", "--certs") + "/tls.crt"
        before = c.etcd_pid("store-0")
        with open(c.flag("store-0", "--certs") + "/revoked", "wb") as revoked:
            revoked.write(subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", stolen]))
        assert wait(lambda: c.etcd_pid("store-0") not in (before, None), 60), "the member has not started over"
        c.await_members("store-0", seconds=90)
        c.cut_power("store-1", *(["store-2"] if "--control" in sys.argv else []))
        return bool(wait(lambda: c.store_call(c.addresses()[0], "KV/Put", pb(f1="key")), 15))


finish(main)
