"""Follows the runbook's entries on fencing as they are written."""

from support.cluster import SMALL
from support.runbook import steps


def test_setting_up_power_fencing_and_a_fence_that_is_held_back(site, tmp_path):
    cluster = site.cluster
    devices = tmp_path / "devices"
    devices.write_text(f"# Rack 0\r\nhost-0 {site.bmc('host-0')}\r\n\r\nhost-0\t{site.outlet('host-0')}  # left\r\n")
    give, allow_cuts = steps(cluster, "Setting up power fencing", FILE=devices)
    assert give().count("passed") == 2
    site.create_vm("host-0")
    site.freeze("host-0")

    site.await_hold("host-0", "CUT_LIMIT")
    [look] = steps(cluster, "A fence is held back", HOST="host-0")
    assert look().count("the limit on cuts") == 2 and not site.cuts
    allow_cuts()
    cluster.await_state("host", "host-0", "FENCED")
    assert cluster.read("web", 1) == 11


def test_losing_a_rack(start_cluster):
    cluster = start_cluster("--hosts", "6", "--racks", "3")
    lost = [host["spec"]["name"] for host in cluster.json("host", "list", "--rack", "rack-0")]
    for host in lost:
        cluster.run("vm", "create", f"on-{host}", "--on", host, *SMALL)
    look, fence, read_events = steps(cluster, "Losing a rack", RACK="rack-0")
    cluster.crash(lost[0])
    assert "still heard" in cluster.run("host", "fence", "--rack", "rack-0", "--powered-off", status=4).stderr

    cluster.crash(lost[1])
    for host in lost:
        cluster.await_state("host", host, "UNREACHABLE")
    assert look().count("unreachable") == 2
    assert "Fenced 2 hosts. Still down: 0 of their 2 VMs." in fence()
    assert read_events().count("vm_lost") == 2
