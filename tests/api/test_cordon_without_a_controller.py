"""Hosts hear of a cordon from their controller, and need none to hand a VM over."""

import time

from support import store
from support.cluster import SMALL, eventually


def lands_after_a_cordon(cluster, vm, frozen, other):
    def ended():
        return store.logged(cluster, "host-0", "attempt over")

    def is_loading():
        devices = cluster.json("migration", "show", name).get("progress", {}).get("devices", [])
        return any(int(device["loading_for_us"]) > 2e6 for device in devices)

    through = ("--controllers", cluster.flag(other, "--listen"), "--certs", cluster.operator, "--timeout", "2m")
    cluster.run("vm", "create", vm, "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
    before = ended()
    name = cluster.json("migrate", vm, "--to", "host-1", "--no-wait")["name"]
    eventually(lambda: ended() > before or is_loading(), "the device to be loading")
    with cluster.paused(frozen):
        cluster.run(*through, "host", "cordon", "host-1", "--reason", "repair")
        # The source logs the end only once it has heard from a controller, which may be well after the VM has landed.
        was_in_time = '"running"' not in (cluster.ask_guest("host-1", vm, "stat", within_s=1) or "")
        give_up = time.monotonic() + 10
        eventually(lambda: ended() > before or time.monotonic() > give_up, "the attempt to end")
    has_landed = cluster.await_state("migration", name, "COMPLETED", "FAILED")["state"] == "COMPLETED"
    cluster.run(*through, "host", "uncordon", "host-1")
    return was_in_time and has_landed


def test_a_cordon_keeps_a_vm_off_whichever_controller_is_frozen(start_cluster):
    cluster = start_cluster("--controller-count", 2, "--hosts", 2)
    for frozen in (0, 1):
        assert not lands_after_a_cordon(cluster, f"vm-{frozen}", f"controller-{frozen}", f"controller-{1 - frozen}")
