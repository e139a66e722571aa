"""Brings about each situation of docs/runbook.md, and runs that entry's commands as they are written."""

import re
import shutil
import socket

from support.certificates import issue
from support.cluster import PATIENCE_S, SLOW, SMALL, eventually
from support.runbook import steps


def create_remembering_vm(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "web", 1, 11)


def remembers(cluster):
    return cluster.run("vm", "read", "web", 1, "--timeout", "2m").stdout == "11\n"


def test_rebooting_a_host(cluster):
    empty, give_back = steps(cluster, "Rebooting a host", HOST="host-0")
    create_remembering_vm(cluster)
    empty()
    assert not cluster.vm_processes("host-0")
    cluster.crash("host-0")
    cluster.run("up")
    assert "May take VMs: host-0" in give_back()
    assert remembers(cluster)


def test_maintaining_many_hosts(cluster, tmp_path):
    note_host = f'echo "$BATON_HOST" >> {tmp_path}/log'
    maintain, look = steps(cluster, "Maintaining many hosts", NAME="kernel", COMMAND=note_host)
    create_remembering_vm(cluster)
    maintain()
    assert sorted((tmp_path / "log").read_text().split()) == ["host-0", "host-1", "host-2"]
    assert "3 of 3 hosts done" in look() and remembers(cluster)


def test_a_stuck_drain(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SLOW)
    drain = cluster.json("drain", "host-0", "--no-wait")["name"]
    look, retune, drain_again, call_off = steps(cluster, "A stuck drain", DRAIN=drain, VM="web", HOST="host-0")
    eventually(lambda: "has no answer" in cluster.run("migration", "explain", "web", status=None).stdout, "precopy")

    assert "a slow load is not a stall" in look()
    assert "pause budget 2000 ms, deadline 30 min" in retune()
    call_off()
    assert cluster.json("drain", "show", drain)["state"] == "CANCELLED"
    assert not cluster.json("host", "show", "host-0")["cordoned"]

    eventually(lambda: cluster.run("vm", "delete", "web", status=None).returncode == 0, "the migration to end")
    create_remembering_vm(cluster)
    drain_again()
    assert cluster.host_of("web") != "host-0"


def test_a_handover_in_doubt(cluster):
    run = cluster.json("host", "show", "host-1")["run"]
    look, fence = steps(cluster, "A handover in doubt", VM="web", HOST="host-1", RUN=run)
    points = cluster.dir / "points"
    points.mkdir()
    (points / "source-handover").touch()
    cluster.restart("host-0", "--test-points", str(points))
    create_remembering_vm(cluster)

    # The destination freezes after it has said `prepared`, and before the grant.
    with socket.create_server(str(points / "runner.sock"), family=socket.AF_UNIX) as server:
        server.settimeout(PATIENCE_S)
        cluster.run("migrate", "web", "--to", "host-1", "--pause-budget", "1m", "--no-wait")
        with server.accept()[0] as source, cluster.paused("host-1"):
            source.sendall(b"go\n")
            eventually(lambda: cluster.json("vm", "list", "--state", "in_doubt"), "the doubt")
            assert look().count("waiting for host host-1") == 2
            cluster.crash("host-1")

    fence()
    assert remembers(cluster) and cluster.host_of("web") == "host-0"
    eventually(lambda: cluster.json("vm", "show", "web")["started_from"] == "resume", "word of the paused copy")


def test_a_dead_host(cluster):
    create_remembering_vm(cluster)
    run = cluster.json("host", "show", "host-0")["run"]
    look, fence = steps(cluster, "A dead host", HOST="host-0", RUN=run)
    cluster.crash("host-0")
    eventually(lambda: "unreachable" in look(), "the host to be missed")
    [find_down_vms] = steps(cluster, "VMs are down")
    assert re.search(r"VMs down:? +1\n.*\nweb .*baton host fence host-0", find_down_vms(), re.S)

    fence()
    assert remembers(cluster) and cluster.host_of("web") != "host-0"
    cluster.run("up")
    assert cluster.json("host", "show", "host-0")["state"] == "UP" and not cluster.vm_processes("host-0")


def test_replacing_an_etcd_member(start_cluster):
    cluster = start_cluster("--store-members", "3")
    [check] = steps(cluster, "Replacing an etcd member")
    create_remembering_vm(cluster)
    for member in ("store-0", "store-1", "store-2"):
        cluster.crash(member)
        shutil.rmtree(cluster.dir / member / "data")
        log = cluster.dir / member / "log"
        log.unlink()
        cluster.run("up")
        eventually(lambda: '"message":"serving"' in log.read_text(), f"{member} to serve")
        assert "host-0" in check()

    cluster.crash("host-0")  # So that the write has to come from the new members.
    cluster.run("up")
    assert remembers(cluster)


def test_the_last_etcd_member_names_those_that_it_needs(start_cluster):
    cluster = start_cluster("--store-members", "3")
    log = cluster.dir / "store-0/log"
    eventually(lambda: all('"serving"' in each.read_text() for each in cluster.dir.glob("store-*/log")), "all three")
    earlier = len(log.read_text())
    cluster.crash("store-1")
    cluster.crash("store-2")
    needed = re.compile(r'needs this member.*"member":"(.+?)"')
    eventually(lambda: set(needed.findall(log.read_text()[earlier:])) == {"store-1", "store-2"}, "their names")


def test_a_stolen_certificate(cluster):
    stolen = issue(cluster.dir / "certs", "operator", "alice")
    revoke, lift = steps(cluster, "A stolen certificate", CERTIFICATE=stolen)
    as_thief = ["--controllers", cluster.controllers[0], "--certs", stolen, "host", "list"]
    assert "operator:alice:" in revoke()
    assert "was revoked" in cluster.run(*as_thief, status=6).stderr
    lift()
    cluster.run(*as_thief)


def test_retiring_a_host(cluster):
    [remove] = steps(cluster, "Retiring a host", HOST="host-0")
    create_remembering_vm(cluster)
    cluster.run("drain", "host-0")
    cluster.crash("host-0")
    cluster.await_state("host", "host-0", "UNREACHABLE")
    remove()
    assert "host-0" not in cluster.run("host", "list").stdout and remembers(cluster)

    cluster.run("up")
    assert cluster.json("host", "show", "host-0")["cordoned"]


def test_backing_up_and_restoring(cluster, tmp_path):
    names = {"FILE": tmp_path / "backup", "HOST": "host-2", "VM": "newer", "MISSING_VM": "dead"}
    back_up, restore, look, adopt, recover = steps(cluster, "Backing up and restoring the store", **names)
    create_remembering_vm(cluster)
    cluster.run("vm", "create", "dead", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "dead", 1, 33)
    back_up()
    cluster.run("migrate", "web", "--to", "host-1")
    cluster.run("vm", "create", "newer", "--on", "host-2", *SMALL)
    survivors = cluster.vm_processes("host-1") | cluster.vm_processes("host-2")

    for name in ("store-0", "host-0"):
        cluster.crash(name)
    shutil.rmtree(cluster.dir / "store-0/data")
    with cluster.paused("controller-0"), cluster.background("up"):
        restore()
    cluster.await_state("vm", "dead", "MISSING")
    cluster.await_state("vm", "web", "RUNNING")
    eventually(lambda: "left running" in look(), "the newer VM to be listed")
    assert "newer" in look() and "dead" in look() and not cluster.vm_processes("host-0")
    adopt()
    recover()
    eventually(lambda: cluster.json("cluster", "show", "--timeout", "2m")["state"] == "READY", "the restore to end")

    assert cluster.host_of("web") == "host-1" and remembers(cluster)
    assert cluster.run("vm", "read", "dead", 1, "--timeout", "2m").stdout == "33\n"
    cluster.managed_write("host-2", "newer", 1, 1)
    assert cluster.vm_processes("host-1") | cluster.vm_processes("host-2") == survivors
