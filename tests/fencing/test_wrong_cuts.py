"""Three open bugs, in which all that Baton can see is the same as when it must cut the power."""

import os
import signal

import pytest
from support.cluster import eventually


class PowerIsCut(AssertionError):
    pass


def look_for_a_cut(site):
    def may_be_spared():
        return site.cluster.json("host", "show", "host-0")["power"]["hold"] in ("MAINTENANCE", "NO_USABLE_DEVICE")

    eventually(lambda: site.cuts or may_be_spared(), "a cut, or a reason to hold back")
    if site.cuts:
        raise PowerIsCut(site.cuts)


@pytest.mark.xfail(reason="open bug: slow-boot-after-a-crash-is-cut", raises=PowerIsCut, strict=True)
def test_a_host_that_crashed_is_left_on_while_it_boots(site):
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    site.cluster.crash("host-0")
    look_for_a_cut(site)


@pytest.mark.xfail(reason="open bug: trusted-outlet-feeds-another-machine", raises=PowerIsCut, strict=True)
def test_an_outlet_that_feeds_another_machine_is_not_cut(site):
    site.give("host-0", site.outlet("host-1"))
    site.create_vm("host-0")
    site.freeze("host-0")
    try:
        look_for_a_cut(site)
    finally:
        site.cluster.crash("host-0")


@pytest.mark.xfail(reason="open bug: host-without-controllers-and-storage-is-cut", raises=PowerIsCut, strict=True)
def test_a_host_whose_guest_runs_is_left_on_though_nothing_can_reach_it(site, tmp_path):
    mount = tmp_path / "mount"
    mount.symlink_to(site.cluster.dir / "storage")
    site.cluster.set_flag("host-0", "--storage-dir", str(mount))
    site.cluster.restart("host-0")
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    mount.unlink()
    # To every other machine, that is the same as the loss of its networks.
    os.kill(site.cluster.program("host-0")["pid"], signal.SIGSTOP)
    try:
        look_for_a_cut(site)
    finally:
        site.cluster.crash("host-0")
