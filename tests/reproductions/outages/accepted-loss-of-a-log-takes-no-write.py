"""In a store of one member a bit goes bad in the log, some way from its end. The member says that it is damaged, and the operator
accepts the loss, as the runbook says. The member cuts its log off there, and logs that it serves. But its database claims later entries,
so etcd skips as many new ones, and no request is answered. With --control no bit goes bad. Needs python3-grpcio."""

import glob
import subprocess
import time

from rig.cluster import finish, pb
from rig.lost_records import CONTROL
from rig.site_events import SMALL
from rig.store_members import Stores


def main():
    with Stores("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        assert c.store_call(c.addresses()[0], "KV/Put", pb(f1="early", f2="an early value"))
        c.keep_notes(*range(2000))
        time.sleep(1)
        c.cut_power("store-0")
        path = max(glob.glob(c.data("store-0") + "/live/member/wal/*.wal"))
        if not CONTROL:
            with open(path, "r+b") as log:
                log.seek(log.read().index(b"an early value"))
                log.write(b"c")
        subprocess.run(c.program("store-0")["command"] + ["--accept-data-loss"], check=True)
        c.start("store-0")
        confirms = c.managed_write("host-0", "db", 2, 1, 45)
        print(*c.log("store-0", '"message"')[-8:], sep="\n")
        c.say("vm", "list", "--timeout", "5s")
        return not confirms


finish(main)
