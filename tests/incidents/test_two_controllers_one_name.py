"""A controller that is started under the name of a running one stops, and leaves the other to plan."""

import os
import subprocess

from support.cluster import PATIENCE_S, SMALL


def test_the_later_controller_stops_and_says_why(cluster):
    command = cluster.program("controller-0")["command"]
    for flag in ("--listen", "--web", "--metrics"):
        command[command.index(flag) + 1] = cluster.flag("controller-0", flag).replace("127.0.0.1", "127.0.0.2")
    clone = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert clone.returncode == os.EX_CONFIG
    assert "another controller is running under this name" in clone.stderr
    assert cluster.flag("controller-0", "--listen") in clone.stderr

    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("drain", "host-0")
