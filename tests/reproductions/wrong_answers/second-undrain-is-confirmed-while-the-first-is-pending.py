"""docs/api.md: `UndrainHosts` succeeds only once each migration that it cancels has stopped. Two hosts stop hearing
their controller just before a VM's handover between them. `host undrain` waits, as it should, and the operator presses Ctrl-C
and gives it again. That one exits with 0 at once, and the VM then leaves the undrained host. With --control, the second
command has the first one's key."""

import signal
import threading
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from rig.store_members import Wire


def moves_after_undrain(c, flowing, vm):
    c.run("vm", "create", vm, "--on", "host-0", *SMALL, "--devices", 1, "--load", "5s")
    drain = c.json("drain", "host-0", "--no-wait")["name"]
    name = wait(lambda: [each["name"] for each in c.json("migration", "list") if each["vm"] == vm], 20)[0]
    devices = lambda: c.json("migration", "show", name).get("progress", {}).get("devices", [])
    assert (loading := wait(lambda: max([int(device["loading_for_us"]) / 1e6 for device in devices()], default=0), 20))
    time.sleep(max(0, 3.2 - loading))  # The source gives up on its controller after about 2 s.
    flowing.clear()
    first = c.in_background("host", "undrain", "host-0", "--idempotency-key", vm)
    assert wait(lambda: c.json("drain", "show", drain)["state"] != "RUNNING", 10)
    was_pending = first.poll() is None
    first.send_signal(signal.SIGINT)
    second = c.say("host", "undrain", "host-0", *(("--idempotency-key", vm) if CONTROL else ()))
    confirmed, was_in_time = time.monotonic(), c.runners(vm) == ["host-0"]
    wait(lambda: c.runners(vm) == ["host-1"], 4)
    took = time.monotonic() - confirmed
    flowing.set()
    assert wait(lambda: c.ask("migration", "show", name).get("state") in ("COMPLETED", "FAILED"), 30)
    state = c.json("migration", "show", name)["state"]
    print(f"the first was pending: {was_pending}; after the second, {vm} ran on its source: {was_in_time}")
    print(f"{took:.1f} s later it ran on {c.runners(vm)}, and the migration is {state}")
    c.run("vm", "delete", vm)
    c.await_host("host-0", "UP")
    c.await_host("host-1", "UP")
    return second.returncode == 0 and was_in_time and state == "COMPLETED" and took > 0.3


def main():
    with Fleet("--hosts", 3) as c:
        c.run("host", "cordon", "host-2", "--reason", "it only votes")
        flowing = threading.Event()
        flowing.set()
        relay = Wire(c.flag("host-0", "--controllers"), lambda _, data, upstream: upstream or flowing.wait())
        for host in ("host-0", "host-1"):
            c.set_flag(host, "--controllers", relay.address)
            c.restart_agent(host)
        return any(moves_after_undrain(c, flowing, f"vm-{number}") for number in range(3))


finish(main)
