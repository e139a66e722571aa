"""baton-host as a process, in a real cluster."""

import os
import re
import signal
import subprocess
import urllib.request

from support.cluster import PATIENCE_S, SMALL, eventually


def metrics(cluster, host):
    with urllib.request.urlopen(f"http://{cluster.flag(host, '--metrics')}/metrics", timeout=PATIENCE_S) as page:
        lines = page.read().decode().splitlines()
    return {name: float(value) for name, value in (line.split() for line in lines if line.startswith("baton_"))}


def test_a_second_agent_cannot_use_the_same_run_dir(cluster):
    command = cluster.program("host-0")["command"]
    second = subprocess.run(command, cwd=cluster.dir / "host-0", capture_output=True, text=True, timeout=PATIENCE_S)
    assert second.returncode == 1
    assert "another agent is using" in second.stderr


def test_an_agent_that_is_stopped_leaves_its_vms_for_the_next(cluster):
    cluster.run("vm", "create", "a", "--on", "host-0", *SMALL)
    processes = eventually(lambda: cluster.vm_processes("host-0"), "the VM's process")
    cluster.kill("host-0", signal.SIGTERM)
    assert "leaving the VMs running" in (cluster.dir / "host-0/log").read_text()
    assert cluster.vm_processes("host-0") == processes

    cluster.run("up")
    assert cluster.vm_processes("host-0") == processes
    cluster.run("migrate", "a", "--to", "host-1")


def test_metrics_count_a_migration_and_return_to_rest(cluster):
    cluster.run("vm", "create", "a", "--on", "host-0", *SMALL, "--devices", "3")
    cluster.run("migrate", "a", "--to", "host-1")
    eventually(lambda: metrics(cluster, "host-0")["baton_host_pause_seconds_count"] == 1, "the attempt to end")

    after = metrics(cluster, "host-0")
    assert after['baton_host_acks_total{answer="fresh"}'] == 3
    assert after["baton_host_sent_bytes_total"] > 4 << 20
    assert not any(value for name, value in after.items() if name.startswith("baton_host_attempts"))


def test_an_agent_names_each_congestion_control_that_it_is_refused_and_works_without(cluster):
    log = cluster.dir / "host-0/log"
    before = len(log.read_text())
    # Every kernel has Reno, and allows it.
    cluster.restart("host-0", "--congestion-control", "nonesuch,reno,unheard-of")
    assert re.findall(r'"algorithm": ?"(.*?)"', log.read_text()[before:]) == ["nonesuch", "unheard-of"]
    cluster.run("vm", "create", "a", "--on", "host-0", *SMALL)
    cluster.run("migrate", "a", "--to", "host-1")


def test_an_agents_threads_do_not_grow_with_the_machines_cores(cluster):
    assert len(os.listdir(f"/proc/{cluster.program('host-0')['pid']}/task")) < 20
