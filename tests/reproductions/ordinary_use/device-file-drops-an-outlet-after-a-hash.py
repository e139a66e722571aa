"""A file of power devices gives a host two outlets that must both be off, and their names hold a '#'.

The line is cut at that sign with no warning: the first outlet gets another name, and the second is dropped. The same
file without those signs (the control) is stored whole. It should be read whole, or be refused.
"""

import json
from pathlib import Path

from rig.command_line import CONTROL, reproduce

OUTLET = "Outlet" if CONTROL else "Outlet#"
METHOD = " + ".join(f"fence_apc_snmp trusted ip=127.0.0.{n} credentials=pdu plug={OUTLET}{n}" for n in (1, 2))


def shows_bug(baton, top):
    Path(top, "devices.txt").write_text(f"host-0 {METHOD}\n")
    given = ("--from", top + "/devices.txt")
    done = baton("fencing", "devices", *given, "--no-wait", check=CONTROL)
    if done.returncode == 2:
        return False
    (method,) = json.loads(baton("host", "show", "host-0", "--json").stdout)["power"]["methods"]
    plugs = [device["options"]["plug"] for device in method["devices"]]
    print("stored:", plugs)
    return plugs != [OUTLET + "1", OUTLET + "2"]


reproduce(shows_bug)
