"""baton-host as a process, in a real cluster."""

import os
import signal
import subprocess
import urllib.request

from support.cluster import PATIENCE_S, SMALL, eventually
from support.store import edit_command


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


def test_an_agent_says_what_its_kernel_refuses_it_and_works_without(cluster):
    # Every kernel has Reno, and allows it.
    cluster.restart("host-0", "--congestion-control", "nonesuch,reno,nonesuch")

    def lacks():
        return cluster.json("host", "show", "host-0")["spec"].get("lacks", [])

    eventually(lambda: "nonesuch" in lacks(), "the new agent to attach")
    assert lacks().count("nonesuch") == 1 and "reno" not in lacks()
    assert "modprobe tcp_nonesuch" in (cluster.dir / "host-0/log").read_text()
    assert all("nonesuch" in cluster.run("host", *words).stdout for words in (["list"], ["show", "host-0"]))
    series = metrics(cluster, "host-0")
    assert [series[f'baton_host_lacks{{feature="{name}"}}'] for name in ("nonesuch", "reno")] == [1, 0]
    cluster.run("vm", "create", "a", "--on", "host-0", *SMALL)
    cluster.run("migrate", "a", "--to", "host-1")


def test_an_agent_that_may_not_take_real_time_priority_says_so(cluster):
    powerless = ["setpriv", "--bounding-set=-sys_nice"] if os.geteuid() == 0 else []
    edit_command(cluster, "host-0", lambda command: ["/usr/bin/prlimit", "--rtprio=0", *powerless, *command])
    cluster.restart("host-0")
    assert metrics(cluster, "host-0")['baton_host_lacks{feature="real-time-priority"}'] == 1


def test_an_agents_threads_do_not_grow_with_the_machines_cores(cluster):
    assert len(os.listdir(f"/proc/{cluster.program('host-0')['pid']}/task")) < 20
