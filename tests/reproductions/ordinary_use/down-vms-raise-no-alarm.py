"""A fenced host's two VMs have no room, and stay down. No metric counts them, so no alert can fire, and the fence says that
they resume. With --control there is room."""

import re
import urllib.request

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 5, "--slots", 4 if CONTROL else 2) as c:
        c.run("vm", "create", "web", "--count", 10, *SMALL)
        c.power_off("host-0")
        c.fence("host-0")
        if wait(lambda: not c.vms_down(), 10):
            return False
        command = c.program("controller-0")["command"]
        metrics = urllib.request.urlopen(f"http://{command[command.index('--metrics') + 1]}/metrics").read().decode()
        counts = re.findall(rf"^baton_vms\w*(?:{{.*}})? {len(c.vms_down())}$", metrics, re.M)
        print("down:", c.vms_down(), "counted by:", counts)
        return not counts


finish(main)
