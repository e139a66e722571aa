"""Real agents compress a VM's first copy, unless it has opted out."""

import pytest
from support.api import Api
from support.cluster import eventually

MIB = 1 << 20


def move(cluster, *flags, text_fraction=1):
    """Under a cap, so that even a crowded machine finds some idle time. Returns the migration's tally."""
    spec = {"memory_bytes": 16 * MIB, "behaviour": {"text_fraction": text_fraction}}
    api = Api(cluster)
    api.CreateVm(name="web", host="host-0", spec=spec)
    cluster.await_state("vm", "web", "RUNNING")
    if flags:
        cluster.run("vm", "set", "web", *flags)
    cluster.run("host", "set", "host-0", "--cap", "4MiB/s")
    name = cluster.json("migrate", "web", "--pause-budget", "10s")["name"]
    eventually(lambda: api.GetMigration(name=name).tally.sent_bytes >= 16 * MIB, "the source's tally")
    return api.GetMigration(name=name).tally, cluster.run("migration", "show", name).stdout


def test_text_crosses_in_fewer_bytes(cluster):
    tally, shown = move(cluster)
    assert 0 < tally.saved_bytes < tally.sent_bytes
    assert "Compressed to" in shown


@pytest.mark.parametrize("flags, text_fraction", [(("--no-compression",), 1), ((), 0)], ids=["opted out", "random"])
def test_nothing_else_is_compressed(cluster, flags, text_fraction):
    tally, shown = move(cluster, *flags, text_fraction=text_fraction)
    assert tally.saved_bytes == 0
    assert "Compressed to" not in shown
    assert ("no compression" in cluster.run("vm", "show", "web").stdout) == bool(flags)
