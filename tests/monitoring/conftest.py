"""A cluster in which there is something to see."""

import pytest
from support.cluster import SMALL, Cluster, eventually

# Twelve devices regrow in turn every 200 ms and need 900 ms to load, so their answers are never all current.
LIVELOCK = """
[[vms]]
group = "trainer"
memory_mib = 12
[[vms.devices]]
count = 12
initial_mib = 0.3
load_ms = 900
regrow = [{ mib = 0.3, every_ms = 2400, stagger_ms = 200, driven_by = "device" }]
"""


@pytest.fixture(scope="module")
def eventful():
    """`finished` has drained host-0 of four VMs, but `trainer-0` stalled. `livelock` is its second migration."""
    with Cluster() as cluster:
        (cluster.dir / "livelock.toml").write_text(LIVELOCK)
        cluster.run("vm", "create", "--file", cluster.dir / "livelock.toml", "--on", "host-0")
        cluster.run("vm", "create", "web", "--count", 4, "--on", "host-0", *SMALL)
        cluster.finished = cluster.json("drain", "host-0", "--deadline", "30s", status=None)
        cluster.livelock = cluster.json("migrate", "trainer-0", "--deadline", "10h", "--no-wait")["name"]

        def regrowths():
            progress = cluster.json("migration", "show", cluster.livelock).get("progress", {})
            return progress.get("tally", {}).get("regrowths", 0)

        eventually(lambda: regrowths() > 40, "every device to regrow a few times")
        yield cluster
