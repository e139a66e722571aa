"""A command that waits for a result gives up after --timeout, and leaves the work to go on."""

import pytest
from support.cluster import SLOW, SMALL


@pytest.mark.parametrize("kind, command", [("migration", ("migrate", "db")), ("drain", ("drain", "host-0"))])
def test_the_wait_for_a_move_ends(cluster, kind, command):
    cluster.run("vm", "create", "db", "--on", "host-0", *SLOW)
    assert f"after 3 s, the {kind} goes on" in cluster.run(*command, "--timeout", "3s", status=1).stderr
    (work,) = cluster.json(kind, "list")
    assert f"the {kind} goes on" in cluster.run(kind, "watch", work["name"], "--timeout", "3s", status=1).stderr


def test_the_wait_for_a_vm_ends(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.kill("host-0")
    assert "after 3 s, " in cluster.run("vm", "delete", "db", "--timeout", "3s", status=1).stderr
    assert cluster.json("vm", "show", "db")["state"] == "DELETING"
