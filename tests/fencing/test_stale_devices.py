"""Devices that a host had before its removal, or in a backup, are not used."""

from support.cluster import eventually
from support.releases import LAST_RELEASE, TOO_OLD, needs_release, programs_of
from support.store import restore


def test_a_removed_host_loses_its_devices_and_can_be_given_none(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    cluster.crash("host-0")
    cluster.fence("host-0")
    cluster.run("host", "remove", "host-0")
    assert "has been removed" in cluster.run("fencing", "devices", "host-0", site.outlet("host-0"), status=4).stderr

    cluster.run("up")
    cluster.await_state("host", "host-0", "UP")
    assert cluster.json("fencing", "show")["hosts_with_devices"] == 0


def test_a_restore_does_not_bring_back_a_wrong_outlet_or_a_higher_limit(site, tmp_path):
    cluster = site.cluster
    site.give("host-0", site.outlet("another"))
    site.create_vm("host-0")
    cluster.run("cluster", "backup", tmp_path / "backup")
    site.give("host-0", site.outlet("host-0"))
    cluster.run("fencing", "set", "--max-cuts", 0)
    restore(cluster, tmp_path / "backup")
    eventually(lambda: {host["state"] for host in cluster.json("host", "list")} == {"UP"}, "the hosts to report")
    assert cluster.read("web", 1) == 11
    assert "give the host its devices again" in cluster.run("fencing", "show").stdout

    with cluster.paused("host-0"):
        site.await_hold("host-0", "NO_USABLE_DEVICE")
    cluster.await_state("host", "host-0", "UP")
    site.give("host-0", site.outlet("host-0"))
    site.freeze("host-0")
    site.await_hold("host-0", "CUT_LIMIT")
    assert not site.cuts

    cluster.run("fencing", "set", "--max-cuts", 1)
    cluster.await_state("host", "host-0", "FENCED")
    assert site.cuts == ["host-0"] and cluster.read("web", 1) == 11


@needs_release(TOO_OLD)
@needs_release(LAST_RELEASE)
def test_an_upgrade_does_not_believe_a_check_from_before_the_host_was_cabled_anew(site):
    cluster = site.cluster
    # Both controllers serve these agents.
    for host in cluster.json("host", "list"):
        site.restart_from(host["spec"]["name"], programs_of(LAST_RELEASE))
    current = site.restart_from("controller-0", programs_of(TOO_OLD))
    cluster.run("fencing", "set", "--wait", "1h", "--timeout", "2m")
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    site.panel.set_off("host-0")
    run = cluster.json("host", "show", "host-0")["run"]
    cluster.restart("host-0")
    eventually(lambda: cluster.json("host", "show", "host-0")["run"] != run, "its next run")

    with cluster.paused("host-0"):
        cluster.await_state("host", "host-0", "UNREACHABLE")
        site.restart_from("controller-0", current)
        cluster.run("fencing", "set", "--wait", "1s", "--timeout", "2m")
        site.await_hold("host-0", "NO_USABLE_DEVICE")
