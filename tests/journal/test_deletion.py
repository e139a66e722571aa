"""A deleted VM's writes leave the storage."""

from support.cluster import SMALL, eventually
from support.store import restore


def test_a_deleted_vm_leaves_no_write_and_a_restore_does_not_bring_it_back_blank(cluster, tmp_path):
    folder = cluster.dir / "storage/vms/db"
    arrivals = lambda: [claim for claim in folder.glob("[0-9]*") if "arrival:" in claim.read_text()]
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    for host in ("host-1", "host-2"):
        cluster.run("vm", "write", "db", 1, 111, "--timeout", "2m")
        cluster.run("migrate", "db", "--to", host)
    cluster.run("cluster", "backup", tmp_path / "backup")
    assert len(arrivals()) == 2 <= len(list(folder.glob("guest-*")))
    cluster.run("vm", "delete", "db")
    assert not arrivals() and not list(folder.glob("guest-*"))

    restore(cluster, tmp_path / "backup")
    eventually(lambda: cluster.run("vm", "recover", "db", status=None).returncode == 0, "the recovery")
    eventually(lambda: "was deleted" in cluster.json("vm", "show", "db")["waiting_for"], "the start to fail")
    cluster.run("vm", "delete", "db")
    cluster.run("vm", "create", "db", *SMALL)
    assert cluster.read("db", 1) == 0
