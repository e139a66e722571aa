"""A host whose disk has failed keeps its guests working, and can be drained."""

from support.cluster import SMALL
from support.store import mounted


def test_an_agent_starts_with_a_read_only_data_directory(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    data = cluster.dir / "host-0/data"
    with mounted(data, "-o", "bind,ro", data):
        cluster.restart("host-0")
        cluster.managed_write("host-0", "db", 1, 111)
        cluster.run("drain", "host-0")
    assert cluster.run("vm", "read", "db", 1).stdout == "111\n"
