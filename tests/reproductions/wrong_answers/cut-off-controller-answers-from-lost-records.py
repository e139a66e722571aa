"""One of two controllers cannot reach the store, though it can reach the other controller. The store comes back on an old disk,
which Baton notices. The cut-off controller then answers reads from the records that were lost: a dead VM is `running`, its host
is `up`, the cluster is `ready`, and a cordon that the other controller has just confirmed does not exist. It should say that it
cannot answer, as it does when the store comes back on the right disk (--control)."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2, "--controller-count", 2) as c:
        cut_off, good = (c.via(address) for address in c.state()["controllers"])
        wire = c.wire_to_store("controller-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.copy_store_disk("old")
        c.keep_notes(*range(1000))  # The work that the old disk lacks.
        assert wait(lambda: c.ask(*cut_off, "vm", "show", "db").get("state") == "RUNNING", 20)

        wire.cut()
        c.power_off("host-0")
        c.stop("store-0")
        if not CONTROL:
            c.mount_store_disk("old")
        c.start("store-0")
        if not CONTROL:
            c.await_new_records(None, *good)
        assert wait(lambda: c.hosts(*good) == {"host-0": "UNREACHABLE", "host-1": "UP"}, 30)
        c.run(*good, "host", "cordon", "host-1", "--reason", "repair")
        time.sleep(5)

        for name, flags in (("in touch", good), ("cut off", cut_off)):
            print(f"--- the controller that is {name}")
            for command in (("cluster", "show"), ("host", "list"), ("vm", "list")):
                done = c.run(*flags, *command, "--timeout", "3s", check=False)
                print((done.stdout + done.stderr).rstrip()[:400])
        denies_cordon = c.ask(*cut_off, "host", "show", "host-1").get("cordons") == []
        says_db_runs = c.ask(*cut_off, "vm", "show", "db").get("state") == "RUNNING"
        print(
            "it says that host-1 has no cordon:",
            denies_cordon,
            "| that db runs:",
            says_db_runs,
            "| db runs on",
            c.runners("db"),
        )
        return denies_cordon or says_db_runs


finish(main)
