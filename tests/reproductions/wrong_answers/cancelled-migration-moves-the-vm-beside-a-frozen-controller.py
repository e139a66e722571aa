"""One of two controllers is frozen while a VM is in precopy, and the other confirms a cancel. Up to 2 s later the source
pauses the VM and hands it over. That breaks a promise (api-calls.md: a migration completes despite a cancel only "once the source
has given the VM up"). Each controller is frozen in turn. With --control neither is."""

import os
import signal
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def moves_after_its_cancel(c, vm, frozen, other):
    c.run("vm", "create", vm, "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
    name = c.json("migrate", vm, "--to", "host-1", "--no-wait")["name"]
    devices = lambda: c.json("migration", "show", name).get("progress", {}).get("devices", [])
    assert (loading := wait(lambda: max([int(device["loading_for_us"]) / 1e6 for device in devices()], default=0), 20))
    time.sleep(max(0, 2.4 - loading))  # A host takes about 2 s to leave a silent controller.
    through = ("--controllers", c.flag(other, "--listen"), "--certs", c.dir + "/certs/operator-local")
    pid = c.program(frozen)["pid"]
    try:
        if "--control" not in sys.argv:
            os.kill(pid, signal.SIGSTOP)
        cancel = c.run(*through, "migration", "cancel", name, "--no-wait", check=False)
        confirmed, was_in_time = time.monotonic(), c.runners(vm) == ["host-0"]
        wait(lambda: c.runners(vm) == ["host-1"], 5)
        took = time.monotonic() - confirmed
    finally:
        os.kill(pid, signal.SIGCONT)
    assert wait(lambda: c.ask("migration", "show", name).get("state") in ("COMPLETED", "FAILED"), 30)
    state = c.json("migration", "show", name)["state"]
    print(f"{frozen}: the cancel exited with {cancel.returncode} ({(cancel.stdout + cancel.stderr).strip()})")
    print(
        f"  the VM then ran on its source: {was_in_time}; {took:.1f} s later on {c.runners(vm)}; the migration is {state}"
    )
    assert cancel.returncode in (0, 1, 4, 5)
    return cancel.returncode == 0 and was_in_time and state == "COMPLETED" and took > 0.5


def main():
    with Site("--hosts", 2, "--controller-count", 2) as c:
        return any(moves_after_its_cancel(c, f"vm-{i}", f"controller-{i}", f"controller-{1 - i}") for i in (0, 1))


finish(main)
