"""What a controller shows of a VM that started before it did."""

import json
import time

from support.cluster import SMALL, baton, eventually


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
