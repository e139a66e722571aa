"""Makes one of the archives in this folder with the programs in BATON_BIN. See README.md."""

import json
import signal
import sys
import tarfile

from support.cluster import SLOW, SMALL, Cluster, eventually

MEMBERS = ("store-0", "store-1", "store-2")
LISTS = ("vm", "host", "drain", "migration", "revocation")

with Cluster("--hosts", 4, "--store-members", 3) as cluster:
    cluster.run("vm", "create", "web", "--count", 3, "--on", "host-0", *SMALL)
    cluster.run("vm", "create", "db", "--on", "host-1", *SMALL, "--devices", 1)
    cluster.run("vm", "create", "slow", "--on", "host-3", *SLOW)
    writes = {vm: {slot: 1000 * i + slot for slot in (1, 2, 3)} for i, vm in enumerate(("web-0", "web-1", "db"))}
    for vm, slots in writes.items():
        for slot, value in slots.items():
            cluster.run("vm", "write", vm, slot, value)
    cluster.run("host", "cordon", "host-3", "--reason", "a bad fan")
    cluster.run("drain", "host-0")
    for vm, slots in writes.items():
        slots[4] = 44
        cluster.run("vm", "write", vm, 4, 44)
    cluster.run("drain", "host-3", "--deadline", "1h", "--no-wait")
    eventually(lambda: len(cluster.json("migration", "list")) == 4, "the last migration to begin")
    cluster.run("revoke", "operator:thief", "--reason", "a lost laptop")

    shown = {kind: cluster.json(kind, "list") for kind in LISTS}
    notes = {"id": cluster.flag("controller-0", "--cluster-id"), "writes": writes, "shown": shown}
    (cluster.dir / "notes.json").write_text(json.dumps(notes, indent=1))
    cluster.kill("controller-0", signal.SIGTERM)
    cluster.run("cluster", "backup", cluster.dir / "backup")
    with cluster.paused("store-0"), cluster.paused("store-1"), cluster.paused("store-2"):
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for name in ("notes.json", "backup", *(f"{member}/data" for member in MEMBERS)):
                archive.add(cluster.dir / name, name, filter=lambda file: None if file.name.endswith(".pem") else file)
