"""A host keeps the checkpoints of its own VMs, and of no others."""

from support.cluster import SMALL, eventually


def checkpoint_of(cluster, vm):
    cluster.run("vm", "create", vm, "--on", "host-0", *SMALL)
    file = cluster.dir / "host-0/data" / f"{vm}.checkpoint"
    eventually(file.exists, f"a checkpoint of {vm}")
    return file


def test_a_host_that_returns_deletes_the_checkpoints_of_vms_that_resumed_elsewhere(cluster):
    file = checkpoint_of(cluster, "web")
    cluster.crash("host-0")
    cluster.fence("host-0")
    eventually(lambda: cluster.host_of("web") != "host-0", "the VM to resume elsewhere")
    cluster.run("up")
    eventually(lambda: not file.exists(), "the checkpoint to be deleted")


def test_a_host_that_returns_deletes_the_checkpoint_of_a_vm_that_was_deleted_meanwhile(cluster):
    kept, doomed = checkpoint_of(cluster, "kept"), checkpoint_of(cluster, "doomed")
    cluster.crash("host-0")
    with cluster.background("vm", "delete", "doomed"):
        eventually(lambda: cluster.json("vm", "show", "doomed")["state"] == "DELETING", "the deletion to be recorded")
    cluster.run("up")
    eventually(lambda: not doomed.exists(), "the checkpoint to be deleted")
    assert kept.exists()
