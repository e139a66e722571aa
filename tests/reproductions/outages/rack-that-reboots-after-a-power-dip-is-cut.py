"""A rack of four hosts, each with a VM and a BMC, loses its power for a few seconds. The power returns, and the machines
take longer than the wait to boot. So four hosts of one rack are silent, and every one of their BMCs has said "on" for
about 20 s. Baton cuts the power of some of them all the same, and they stay off. The `partition` brake should hold.
With --control the machines reset with no moment at which a BMC says "off"."""

import time

from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site, within

WAIT_S = 30


def main():
    with Site("--hosts", 12, "--racks", 3) as site:
        rack = [host["spec"]["name"] for host in site.json("host", "list", "--rack", "rack-0")]
        site.add_power_panel(f"{WAIT_S}s")
        site.power_off(*rack)
        site.run("host", "fence", "--rack", "rack-0", "--powered-off", "--timeout", "1m")
        for host in rack:
            site.panel.set_on(host)
            site.add_flags(host, "--machine-root", site.panel.machine_root(host))
        site.run("up")
        for host in rack:
            site.await_state("host", host, "UP")
            site.give(host, site.start_bmc(host))
            site.run("vm", "create", f"on-{host}", "--on", host, *SMALL)

        for host in rack:
            site.crash(host) if CONTROL else site.power_off(host)
        for host in rack:
            site.await_state("host", host, "UNREACHABLE")
        time.sleep(4)
        for host in [] if CONTROL else rack:
            site.panel.set_on(host)
        on_since = time.monotonic()

        if within(WAIT_S + 10, lambda: site.cuts):
            print(f"the first cut came when all four had been on, and silent, for {time.monotonic() - on_since:.0f} s")
            time.sleep(8)
        print("cut:", [host for host, _ in site.cuts])
        site.say("events", "--since", f"{WAIT_S + 20}s", "--failures")
        assert site.cuts or "partition" in site.run("fencing", "show").stdout, "neither a cut nor a brake"
        return bool(site.cuts)


finish(main)
