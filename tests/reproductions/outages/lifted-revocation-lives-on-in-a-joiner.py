"""The controller's `store-client` certificate is revoked on one member by mistake, and the store restarts before the line is taken out
again. The two other members have adopted the revocation, and keep it though no file lists it any more. So the controller stays locked
out of them, and the loss of the one member stops every write. With --control the line is taken out before the restart. Needs
python3-grpcio."""

import os
import subprocess
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.run("vm", "create", "db", *SMALL)
        servings = lambda member: len(c.log(member, '"message":"serving"'))
        assert wait(lambda: all(map(servings, MEMBERS)), 60)

        def until_they_serve(members, step):
            before = {member: servings(member) for member in members}
            step()
            assert wait(lambda: all(servings(member) > before[member] for member in members), 60)

        certificate = c.flag("controller-0", "--store-certs") + "/tls.crt"
        serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", certificate])
        path = c.flag("store-2", "--certs") + "/revoked"
        lift = lambda: until_they_serve(["store-2"], lambda: os.truncate(path, 0))
        until_they_serve(["store-2"], lambda: open(path, "wb", buffering=0).write(serial))
        if CONTROL:
            lift()
        c.cut_power(*MEMBERS)
        until_they_serve(MEMBERS, lambda: c.start(*MEMBERS))
        if not CONTROL:
            lift()
        time.sleep(5)
        c.cut_power("store-2")
        confirms = c.managed_write("host-0", "db", 1, 1, 40)
        print("members that let the controller in:", [member for member in MEMBERS if c.status(member)])
        c.say("vm", "list", "--timeout", "5s")
        return not confirms


finish(main)
