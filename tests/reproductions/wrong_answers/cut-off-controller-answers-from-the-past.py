"""docs/api.md: "Any controller answers any call, and a read sees every change that any of them has confirmed." The only controller
loses its path to the store, so an operator starts a second one, which works. The first has never read the second's member record, so
it has nobody to ask, and answers every read from its old mirror for as long as the cut lasts. Through the second, a host is uncordoned
and a certificate revoked. The first then still exits with 0 from `baton host safe-to-reboot`, and lists no revocation.
With --control, the second controller is started before the cut."""

import json
import os
import sys
import time

from rig.cluster import finish, wait
from rig.ports import free_address
from rig.site_events import Site
from rig.stalling_relay import only, put_before_store


def add_controller(c, name, store):
    for role in ("controller", "store-client"):
        c.run("certs", "--dir", c.dir + "/certs", "--role", role, name)
    state = c.state()
    command = [word.replace("controller-0", name) for word in c.program("controller-0")["command"]]
    command[command.index("--store") + 1] = store
    for flag in ("--listen", "--web", "--metrics"):
        command[command.index(flag) + 1] = free_address()
    state["programs"].append({"name": name, "command": command, "pid": 0})
    json.dump(state, open(c.dir + "/cluster.json", "w"))
    os.mkdir(f"{c.dir}/{name}")
    c.start(name)
    assert wait(lambda: c.ask("cluster", "show", *only(c, name)), 30)


def main():
    with Site("--hosts", 2) as c:
        store = c.flag("controller-0", "--store")
        relay = put_before_store(c, "controller-0")
        c.run("drain", "host-0", "--timeout", "30s")
        if "--control" in sys.argv:
            add_controller(c, "controller-1", store)
            time.sleep(2)
        relay.stall()
        try:
            if "--control" not in sys.argv:
                add_controller(c, "controller-1", store)
            old, new = only(c, "controller-0"), only(c, "controller-1")
            c.run("host", "undrain", "host-0", *new)
            c.run("revoke", "viewer:late", *new)
            time.sleep(10)
            print("10 s after the second controller confirmed an undrain of host-0, and a revocation:")
            answers = {}
            for name, flags in (("second", new), ("first", old)):
                for command in (("host", "safe-to-reboot", "host-0"), ("revocation", "list")):
                    done = c.run(*command, *flags, "--timeout", "3s", check=False)
                    answers[name, command[0]] = done.returncode
                    print(
                        f"{name}: $ baton {' '.join(command)}   -> exit {done.returncode}   {(done.stdout + done.stderr).splitlines()[0][:120]}"
                    )
            assert answers["second", "host"] == 1 and answers["second", "revocation"] == 0
            return answers["first", "host"] == 0 or answers["first", "revocation"] == 0
        finally:
            relay.heal()


finish(main)
