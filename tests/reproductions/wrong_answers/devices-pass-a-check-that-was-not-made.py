"""A controller is replaced by one that lacks the fence agent. The operator repeats `baton fencing devices`, which the runbook says
"waits for each device's check, and exits with 1 unless all pass". It makes no check and exits with 0, so nothing shows for a day
that no host can be fenced. A changed password goes the same way. With --control the devices are first taken away."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site


def main():
    with Site() as site:
        site.add_power_panel("10s")
        site.give("host-0", site.outlet("host-0"))
        site.crash("controller-0")
        (site.dir / "power/fence_switch").unlink()
        site.start("controller-0")
        if CONTROL:
            site.run("fencing", "devices", "host-0", "--none")
        repeat = site.say("fencing", "devices", "host-0", site.outlet("host-0"))
        assert repeat.returncode in (0, 1)
        site.say("fencing", "show")
        return repeat.returncode == 0


finish(main)
