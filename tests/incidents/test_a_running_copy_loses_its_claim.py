"""The newest claim names a process on another host, as after a false fence whose records were then lost."""

from support.cluster import SMALL, eventually
from support.real_guests import Guest, fill_with_images
from support.store import await_log


def give_the_claim_to_host_1(cluster):
    """Returns the file that would say that the process there has ended."""
    claims = cluster.dir / "storage/vms/db"
    eventually((cluster.dir / "storage/hosts/host-1/1").exists, "host-1 to list its run")
    (claims / "2").write_text('holders { host: "host-1" registration: 1 token: 7 }')
    cluster.restart("host-0")
    await_log(cluster, "host-0", "copy_suspended")
    eventually(lambda: "holds the claim" in cluster.json("vm", "show", "db").get("waiting_for", ""), "the reason")
    cluster.await_state("vm", "db", "STARTING")
    return claims / "ended-host-1-7"


def test_a_simulated_guest_answers_nothing_until_it_has_the_claim_again(start_cluster):
    cluster = start_cluster("--hosts", 2)
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1)
    cluster.run("vm", "write", "db", 1, 111)
    processes = cluster.vm_processes()
    end = give_the_claim_to_host_1(cluster)
    eventually(lambda: cluster.ask_guest("host-0", "db", "read 1") == "error not-running", "the guest to stop")
    cluster.restart("host-0")
    assert cluster.ask_guest("host-0", "db", "read 1") == "error not-running"

    end.touch()
    cluster.await_state("vm", "db", "RUNNING")
    assert cluster.vm_processes() == processes
    cluster.run("migrate", "db", "--pause-budget", "20s")
    assert cluster.read("db", 1) == 111


def test_a_real_guest_is_paused_and_keeps_its_memory(start_cluster, tmp_path):
    (tmp_path / "images").mkdir()
    cluster = start_cluster("--images", fill_with_images(tmp_path / "images"), "--hosts", 2)
    guest = Guest(cluster, "db")
    boot = guest.stat().boot
    end = give_the_claim_to_host_1(cluster)
    eventually(lambda: not guest.answers(), "the guest to stop")
    end.touch()
    assert guest.stat().boot == boot
