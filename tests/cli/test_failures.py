"""What goes wrong must not look like success: in an exit status, in a list or in a metric."""

import json
import re
import socket
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from support.cluster import PATIENCE_S, PROGRAMS, SMALL, environment, eventually


def test_creating_a_vm_fails_if_its_host_is_lost_before_it_runs(cluster):
    with cluster.paused("host-0"):
        told = cluster.run("vm", "create", "web", "--on", "host-0", *SMALL, status=None)
    # On a slow machine, the host may already have been missed, and the VM refused.
    assert (told.returncode == 1 and "its state is unknown" in told.stderr) or told.returncode == 4


def test_creating_a_vm_outlasts_a_short_absence_of_its_host(cluster):
    with ThreadPoolExecutor() as pool:
        with cluster.paused("host-0"):
            told = pool.submit(cluster.run, "vm", "create", "web", "--on", "host-0", *SMALL, status=None)
            eventually(lambda: told.done() or "unknown" in cluster.run("vm", "list").stdout, "the host to be missed")
            # Together these take longer than the command leaves between its own looks.
            for _ in range(10):
                cluster.run("vm", "list")
        # On a slow machine, the host may already have been missed, and the VM refused.
        assert told.result().returncode in (0, 4), told.result().stderr


def test_a_dry_run_does_not_promise_to_move_the_vms_of_an_unreachable_host(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.kill("host-0")
    eventually(lambda: cluster.json("host", "show", "host-0")["state"] == "UNREACHABLE", "the host to be missed")
    told = cluster.run("drain", "host-0", "--dry-run", status=1).stdout
    assert "0 of 1 VM on 1 host would move" in told and "host host-0 is unreachable" in told


def test_output_that_cannot_be_written_is_a_failure(shared_cluster):
    command = [PROGRAMS / "baton", "--dir", shared_cluster.dir, "--json", "vm", "list"]
    with open("/dev/full", "w") as full:
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, env=environment())
    assert done.returncode == 1 and "standard output" in done.stderr


def test_a_migration_that_fails_after_a_long_pause_counts_as_over_budget_and_shows_no_progress(cluster):
    points = cluster.dir / "points"
    points.mkdir()
    (points / "source-handover").touch()
    cluster.restart("host-0", "--test-points", str(points))
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)

    # The destination freezes before the grant. The guest stays paused until that host is fenced.
    with socket.create_server(str(points / "runner.sock"), family=socket.AF_UNIX) as server:
        server.settimeout(PATIENCE_S)
        cluster.run("migrate", "web", "--to", "host-1", "--pause-budget", "2s", "--no-wait")
        with server.accept()[0] as source, cluster.paused("host-1"):
            source.sendall(b"go\n")
            eventually(lambda: cluster.json("host", "show", "host-1")["state"] == "UNREACHABLE", "it to be missed")
            cluster.crash("host-1")
    cluster.fence("host-1")
    *_, ended = map(json.loads, cluster.run("--json", "migration", "watch", "web", status=1).stdout.splitlines())
    assert int(ended["tally"]["pause_us"]) > 2_000_000

    def metrics():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return direct.open(f"http://{cluster.flag('controller-0', '--metrics')}/metrics").read().decode()

    eventually(lambda: 'failed_total{reason="peer_lost"} 1' in metrics(), "the failure to be counted")
    assert "\nbaton_pauses_over_budget_total 1\n" in metrics()
    assert re.search(r"failed +- ", cluster.run("migration", "list").stdout)
