"""docs/api.md: a repeat "returns the resource as it now is". A script creates `db`, and repeats that with its key. Meanwhile that VM
has been deleted, and a colleague has created another of the same name. The repeat exits with 0, and gives the colleague's VM, with
its etag. So when the script deletes what it made, quoting that etag, it ends the colleague's VM and its confirmed write. With
--control, the repeat comes before the deletion."""

import json

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        create = (
            "vm",
            "create",
            "db",
            *SMALL,
            "--idempotency-key",
            "job-1",
            "--etag",
            c.json("cluster", "show")["etag"],
        )

        c.run(*create)
        if CONTROL:
            repeat = c.run(*create, "--json", check=False)
        c.run("vm", "delete", "db")
        c.run("vm", "create", "db", "--memory", "8MiB")
        c.run("vm", "write", "db", 1, 7)
        if not CONTROL:
            repeat = c.run(*create, "--json", check=False)
        print(f"the repeat -> exit {repeat.returncode} {repeat.stderr}")
        for vm in json.loads(repeat.stdout) if repeat.returncode == 0 else []:
            print("it says that it made a VM of", vm["spec"]["memory_bytes"], "bytes")
            c.say("vm", "delete", "db", "--etag", vm["etag"])
        return not c.serves("db", 1, 7) or (repeat.returncode == 0 and not CONTROL)


finish(main)
