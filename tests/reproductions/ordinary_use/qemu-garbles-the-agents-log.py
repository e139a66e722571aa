"""QEMU's messages go into the agent's log as they are, so that log is not one JSON object a line.

Trigger: a real guest's migration is cancelled, or any other attempt of it ends early.

What happens: the source's log gets lines such as "qemu-system-x86_64: Channel error". They name no VM and have no
time. Now and then half of one lands in front of one of the agent's own lines, which then cannot be parsed.

What should: every program logs one JSON object a line, but for gRPC's and etcd's own (monitoring.md).

With --control the migration is left waiting.
"""

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _):
        Guest(cluster, "db", "--devices", "1", "--load", "10m").stat()
        name = cluster.json("migrate", "db", "--no-wait", "--deadline", "1h")["name"]
        eventually(
            lambda: int(cluster.json("migration", "show", name).get("tally", {}).get("sent_bytes", 0)) > 8 << 20,
            "precopy",
        )
        if not CONTROL:
            cluster.run("migration", "cancel", name)
        log = cluster.dir / "host-0/log"

        def raw():
            return [line for line in log.read_text().splitlines() if line.startswith("qemu-system")]

        within(5, raw)
        print(*raw(), sep="\n")
        return bool(raw())


finish(shows)
