"""A store that is empty, or another cluster's, costs no VM its life and no host its checkpoints."""

import shutil
import signal

from support.cluster import SMALL, Cluster, eventually

HOSTS = ("host-0", "host-1")


def create_vms(cluster):
    """One on each host, with a confirmed write and a checkpoint. Returns their processes."""
    for vm, host in zip(("db", "web"), HOSTS):
        cluster.run("vm", "create", vm, "--on", host, *SMALL)
        cluster.run("vm", "write", vm, 1, 111)
    eventually(lambda: len(checkpoints(cluster)) == 2, "checkpoints")
    return cluster.vm_processes()


def checkpoints(cluster):
    return sorted(cluster.dir.glob("host-*/data/*.checkpoint"))


def unmount_store(cluster):
    cluster.kill("store-0", signal.SIGTERM)
    (cluster.dir / "store-0/data").rename(cluster.dir / "store-0/unmounted")


def states(cluster):
    return {vm["name"]: vm["state"] for vm in cluster.json("vm", "list")}


def test_vms_outlive_an_empty_store_and_are_listed_until_adopted_or_ended():
    with Cluster("--hosts", 2) as cluster:
        processes = create_vms(cluster)
        unmount_store(cluster)
        for name in ("controller-0", *HOSTS):
            cluster.kill(name, signal.SIGTERM)
        cluster.run("up")

        eventually(lambda: states(cluster) == {"db": "UNRECORDED", "web": "UNRECORDED"}, "both to be listed", 30)
        assert cluster.vm_processes() == processes
        assert len(checkpoints(cluster)) == 2
        assert "unrecorded" in cluster.run("vm", "create", "db", *SMALL, status=4).stderr

        cluster.run("vm", "adopt", "db", "--on", "host-0")
        cluster.run("vm", "end", "web", "--on", "host-1")
        eventually(lambda: states(cluster) == {"db": "RUNNING"}, "the records to agree with the hosts")
        assert not cluster.vm_processes("host-1")
        cluster.managed_write("host-0", "db", 2, 222)
        cluster.crash("host-0")
        cluster.run("up")
        assert cluster.run("vm", "read", "db", 1, "--timeout", "2m").stdout == "111\n"
        cluster.run("migrate", "db", "--to", "host-1")


def test_everything_carries_on_once_the_disks_are_back():
    with Cluster("--hosts", 2) as cluster:
        processes = create_vms(cluster)
        unmount_store(cluster)
        # With its controller paused, `baton up` starts the store and cannot create a cluster in it.
        with cluster.paused("controller-0"), cluster.background("up"):
            eventually(lambda: (cluster.dir / "store-0/log").read_text().count('"serving"') > 1, "the empty store")
        eventually(lambda: cluster.json("cluster", "show")["state"] == "NOT_CREATED", "the controller to notice")
        assert "the store holds no cluster" in cluster.run("vm", "list", "--timeout", "1s", status=5).stderr

        cluster.kill("store-0", signal.SIGTERM)
        shutil.rmtree(cluster.dir / "store-0/data")
        (cluster.dir / "store-0/unmounted").rename(cluster.dir / "store-0/data")
        cluster.kill("controller-0", signal.SIGTERM)
        cluster.run("up")
        eventually(lambda: states(cluster) == {"db": "RUNNING", "web": "RUNNING"}, "the records to be in use again")
        cluster.managed_write("host-0", "db", 1, 222)
        assert cluster.vm_processes() == processes


def test_a_controller_leaves_another_clusters_store_alone_and_says_what_to_do():
    with Cluster("--hosts", 2) as cluster:
        processes = create_vms(cluster)
        ours = cluster.json("cluster", "show")["id"]
        cluster.kill("controller-0", signal.SIGTERM)
        cluster.set_flag("controller-0", "--cluster-id", "another")
        with cluster.background("up"):
            eventually(lambda: cluster.json("cluster", "show")["state"] == "OTHER_CLUSTER", "the controller to notice")
            complaint = f"the store holds cluster '{ours}', not 'another'"
            assert complaint in cluster.run("vm", "list", "--timeout", "1s", status=5).stderr
            assert complaint in cluster.run("cluster", "create", "another", status=4).stderr
            assert complaint in (cluster.dir / "controller-0/log").read_text()
            eventually(lambda: "wrong_cluster" in (cluster.dir / "host-0/log").read_text(), "the agent to notice")
        assert cluster.vm_processes() == processes


def test_an_agent_with_an_empty_disk_learns_its_cluster_from_its_vms():
    with Cluster("--hosts", 2) as cluster:
        processes = create_vms(cluster)
        ours = cluster.json("cluster", "show")["id"]
        for name in ("controller-0", "host-0"):
            cluster.kill(name, signal.SIGTERM)
        shutil.rmtree(cluster.dir / "host-0/data")
        cluster.set_flag("controller-0", "--cluster-id", "another")
        with cluster.background("up"):
            log = cluster.dir / "host-0/log"
            eventually(lambda: f"this host belongs to cluster '{ours}'" in log.read_text(), "the agent to refuse")
        assert cluster.vm_processes() == processes


def test_a_host_with_an_unrecorded_vm_is_neither_drained_nor_safe_to_reboot():
    with Cluster("--hosts", 2) as cluster:
        create_vms(cluster)
        unmount_store(cluster)
        for name in ("controller-0", *HOSTS):
            cluster.kill(name, signal.SIGTERM)
        cluster.run("up")
        eventually(lambda: states(cluster) == {"db": "UNRECORDED", "web": "UNRECORDED"}, "both to be listed")

        drain = cluster.json("drain", "host-1", status=1)
        assert (drain["state"], [each["vm"] for each in drain["blockers"]]) == ("INCOMPLETE", ["web"])
        eventually(lambda: "holds VM web" in cluster.json("host", "show", "host-1")["why_not_safe"], "the agent's word")
        cluster.run("vm", "end", "web", "--on", "host-1")
        cluster.run("host", "safe-to-reboot", "host-1", "--wait", "2m")
        assert not cluster.vm_processes("host-1")
