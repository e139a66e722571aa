"""A host on NFSv4.2 loses its power and is fenced. The server keeps its QEMU's locks until its lease of 90 s ends, so
the guest fails to start on one sound host after another, each of which is blamed and avoided. It should start at once,
or say what it waits for. With --control the guest has no disk lock to leave behind, since its QEMU is ended just before
the cut."""

import json
import time

from lab.cluster import baton
from lab.commands import until
from lab.guests import a_guest
from lab.machines import await_boot, on, power_off, power_on
from lab.nfs import use_nfs
from lab.scenario import CONTROL, finish


def main() -> bool:
    use_nfs("4.2")
    with a_guest(32, "host-0") as name:
        run = json.loads(baton("host", "show", "host-0", "--json").stdout)["run"]
        if CONTROL:
            on("host-0", f"systemctl stop baton-host; kill -9 $(pgrep -f '^qemu-system.*guest={name},'); sleep 2")
        power_off("host-0")
        try:
            until("it is missed", lambda: "unreachable" in baton("host", "show", "host-0").stdout, 60)
            baton("host", "fence", "host-0", "--run", run, "--powered-off")
            fenced = time.monotonic()
            until(
                "it runs again",
                lambda: f"{name} host"
                in "".join(line for line in baton("events").stdout.splitlines() if "vm_restarted" in line),
                300,
            )
            print(f"it ran {time.monotonic() - fenced:.0f} s after the fence")
            failures = [line for line in baton("events").stdout.splitlines() if name in line and '"write" lock' in line]
            print(*failures, sep="\n")
            return bool(failures)
        finally:
            power_on("host-0")
            await_boot("host-0")


finish(main)
