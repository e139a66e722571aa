"""A migration's deadline passes while the controller and the source's agent are both down."""

import time

from support.cluster import SMALL, Cluster, eventually

DEADLINE_S = 10
OUTAGE_S = 12


def test_the_vm_stays_and_the_migration_says_how_long_it_took():
    with Cluster("--hosts", "2") as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "3s")
        asked = time.monotonic()
        cluster.run("migrate", "db", "--deadline", f"{DEADLINE_S}s", "--no-wait")

        def migration_in(*states):
            migration = cluster.json("migration", "show", "db")
            return migration if migration.get("state") in states else None

        eventually(lambda: migration_in("RUNNING"), "the migration to start")
        cluster.kill("controller-0")
        cluster.kill("host-0")
        time.sleep(OUTAGE_S)
        cluster.run("up")

        migration = eventually(lambda: migration_in("COMPLETED", "FAILED"), "the migration to end")
        assert migration["state"] == "FAILED"
        reported_s = (int(migration["finished_at"]) - int(migration["started_at"])) / 1000
        assert OUTAGE_S - 1 <= reported_s <= time.monotonic() - asked
        assert cluster.host_of("db") == "host-0"
        assert cluster.ask_guest("host-0", "db", "write 1 7") == "ok"
