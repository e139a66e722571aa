"""Certificates are replaced by overwriting their files, as security.md says, from another machine and over a slow
connection. So each key's file is empty for two seconds. The controller and the member of the store abort, though nothing
should restart. With --control the first bytes arrive at once, and the rest as late."""

import time
from pathlib import Path

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

NAMES = ("store-0", "controller-0", "host-0")


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        keys = {key: key.read_bytes() for key in (Path(c.flag(name, "--certs"), "tls.key") for name in NAMES)}
        for key, contents in keys.items():
            with open(key, "r+b") as file:
                file.truncate(10 if CONTROL else 0)
        time.sleep(2.5)
        for key, contents in keys.items():
            with open(key, "r+b") as file:
                file.write(contents)
        dead = [name for name in NAMES if not alive(c.program(name)["pid"])]
        for name in dead:
            print(name, "has exited:", *c.log(name, "assertion")[-1:])
        return dead or not wait(lambda: c.serves("db", 1, 111), 20)


finish(main)
