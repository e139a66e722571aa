"""What a controller shows of a VM that started before it did."""

import json
import time

from support.cluster import SMALL, baton, eventually
from support.store import restore


def test_a_controller_that_restarts_says_what_a_vm_started_from(start_cluster):
    cluster = start_cluster("--hosts", "1", "--controller-count", "2")

    def started_from(controller):
        flags = ["--controllers", cluster.flag(controller, "--listen"), "--certs", cluster.operator, "--json"]
        shown = baton(*flags, "vm", "show", "db", status=None).stdout
        return json.loads(shown)["started_from"] if "RUNNING" in shown else None

    cluster.run("vm", "create", "db", *SMALL)
    # The host repeats its news when it attaches anew, so one of the two must be restarted while it is with the other.
    for controller in ("controller-0", "controller-1"):
        eventually(lambda: started_from(controller) == "boot", "word of the boot")
        cluster.restart(controller)
        eventually(lambda: started_from(controller) is not None, "the controller's answer")
        time.sleep(10)
        assert started_from(controller) != ""


def test_it_says_so_of_a_vm_that_was_adopted_after_a_restore_too(start_cluster, tmp_path):
    cluster = start_cluster("--hosts", "1")
    cluster.run("vm", "create", "db", *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup")
    cluster.await_state("vm", "db", "RUNNING")
    # The host acts on the new record before it confirms a write. Then it is gone, and cannot repeat its news.
    for value in (1, 2):
        cluster.run("vm", "write", "db", 1, value, "--timeout", "2m")
    cluster.kill("host-0")
    cluster.kill("controller-0")
    cluster.start_only("controller-0")
    assert cluster.json("vm", "show", "db", "--timeout", "2m")["started_from"] == "boot"
