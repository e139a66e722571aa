"""A host whose cut was confirmed is kept out for two minutes, and its VM stays down, if it is turned on before its fence.

Trigger: a hung host wakes in the last seconds before its cut takes effect (fencing.md allows that), so the fence waits
anew. The outlet confirms the cut and reads off. Somebody turns the host on again.

What happens: its agent is refused, "a cut of its power may yet take effect", until two minutes have passed. Since it
asks for its name, it is not fenced either. The brake says "mend its agent, or that agent's network".

What should: agents are kept out "until the cut is confirmed or two minutes have passed" (fencing.md, P87), and the VM
runs within seconds of its host's return (P18, P23).

With --control the host does not wake, and is turned on at the same moment.
"""

import signal
import subprocess
import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within


class LateSite(Site):
    def power_off(self, *hosts):
        if not CONTROL:
            self._signal_all("host-0", signal.SIGCONT)
            time.sleep(1.5)
        super().power_off(*hosts)


def main():
    with LateSite("--hosts", 4) as site:
        site.add_power_panel("15s")
        agent = site.dir / "power/fence_switch"  # Like a real agent, it waits some seconds for the power to go.
        patient = agent.read_text().replace("tries=100", "tries=1000")
        agent.unlink()
        agent.write_text(patient)
        agent.chmod(0o755)
        site.give("host-0", site.outlet("host-0"))
        site.run("vm", "create", "db", "--on", "host-0", *SMALL)
        site.hang("host-0")
        assert within(60, lambda: site.panel.is_off("host-0")), "no cut"
        time.sleep(5)
        log = (site.dir / "controller-0/log").read_text()
        assert '"power_cut"' in log and "power_cut_failed" not in log, "the cut was not confirmed"
        site.panel.set_on("host-0")
        subprocess.Popen(site.program("host-0")["command"], cwd=site.dir / "host-0", stderr=subprocess.DEVNULL)
        began = time.monotonic()
        back = within(30, lambda: site.json("host", "show", "host-0")["state"] == "UP")
        print(f"after {time.monotonic() - began:.0f} s")
        site.say("host", "show", "host-0")
        site.say("vm", "list")
        site.say("events")
        return not back


finish(main)
