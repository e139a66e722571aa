"""As in revocation-beside-a-pause-stops-the-store, but the pause lasts a minute. The revoking member runs out of patience, restarts its
etcd with no quorum and then gives up its identity, so the two sound members never serve again. With --control the revocation comes
after the pause. Needs python3-grpcio."""

import os
import signal
import subprocess
import time

from rig.cluster import finish, pb, wait
from rig.lost_records import CONTROL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        assert wait(lambda: all(c.log(member, '"message":"serving"') for member in MEMBERS), 60)
        confirms = lambda: wait(lambda: c.store_call(c.addresses()[0], "KV/Put", pb(f1="key")), 30)
        stolen = c.flag("store-2", "--certs") + "/tls.crt"
        serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", stolen])
        c.cut_power("store-2")
        assert confirms()

        def revoke():
            with open(c.flag("store-0", "--certs") + "/revoked", "ab") as revoked:
                revoked.write(serial)

        paused = c.program("store-1")["pid"], c.etcd_pid("store-1")
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        if not CONTROL:
            revoke()
        wait(lambda: c.log("store-0", '"message":"starting over"'), 60)
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        if CONTROL:
            assert confirms()
            revoke()
            time.sleep(5)
        confirmed = confirms()
        print(*c.log("store-0", '"message"')[-16:], sep="\n")
        return not confirmed


finish(main)
