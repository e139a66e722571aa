"""`baton drain`, against a real cluster."""

import contextlib
import os
import pty
import re

from support.cluster import SLOW, SMALL, eventually

# Long enough to watch, and its work left rises again and again.
REGROWING = (*SMALL, *"--devices 2 --load 700ms --regrow 1MiB --regrow-every 500ms --regrow-times 3".split())


def vms_on(cluster, host):
    return [vm["name"] for vm in cluster.json("vm", "list", "--host", host)]


def test_a_piped_drain_logs_plain_lines_whose_progress_never_falls(cluster):
    cluster.run("vm", "create", "web", "--count", 3, "--on", "host-0", *REGROWING)
    log = cluster.run("drain", "host-0", "--parallel", 2, env={"TERM": "xterm"}).stdout
    percents = [int(number) for number in re.findall(r"\] +(\d+)%", log)]
    assert len(percents) > 1 and percents == sorted(percents)
    assert log.replace("\n", "").isprintable()
    assert log.endswith("3 of 3 VMs on 1 host moved.\n") and not cluster.vm_processes("host-0")


def test_a_drain_that_waits_for_a_long_load_shows_its_progress_and_promises_no_time(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SLOW)
    name = cluster.json("drain", "host-0", "--deadline", "1h", "--no-wait")["name"]
    lasted = r"has lasted [4-9][.0-9]* s so far"
    eventually(lambda: re.search(lasted, cluster.run("drain", "show", name).stdout), "the drain to blame the load")
    assert re.search(r"Time left:? +not known", cluster.run("drain", "show", name).stdout)
    [migration] = cluster.json("migration", "list")
    assert cluster.json("drain", "show", name)["percent_done"] == migration["percent_done"] > 50
    told = cluster.run("migration", "explain", migration["name"]).stdout
    assert "so far, and its end is not known" in told and "took" not in told


def test_on_a_terminal_progress_is_redrawn_in_place_with_each_migration(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *REGROWING)
    ours, theirs = pty.openpty()
    shown = b""
    with cluster.background("drain", "host-0", stdout=theirs, TERM="xterm") as drain, open(ours, "rb", 0) as terminal:
        os.close(theirs)
        with contextlib.suppress(OSError):  # How a terminal says that it is closed.
            while more := terminal.read(4096):
                shown += more
        assert drain.wait() == 0
    assert re.search(rb"\nweb +host-[12] +\d+%.*\n\x1b\[\d+F\x1b\[J", shown)


def test_a_drained_host_takes_no_vm_until_it_is_undrained(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("drain", "host-0")
    assert "cordoned" in cluster.run("host", "show", "host-0").stdout
    cluster.run("migrate", "web", "--to", "host-0", status=4)
    assert cluster.json("host", "undrain", "host-0")["hosts"] == ["host-0"]
    cluster.run("migrate", "web", "--to", "host-0")


def test_a_rack_is_drained_without_moving_a_vm_within_it(start_cluster):
    cluster = start_cluster("--hosts", "3", "--racks", "2")
    cluster.run("vm", "create", "web", "--count", 6, "--on", "host", *SMALL)
    assert cluster.json("drain", "--rack", "rack-0")["vms_moved"] == 4
    assert [migration["destination"] for migration in cluster.json("migration", "list")] == ["host-1"] * 4


def test_hosts_are_chosen_by_label(cluster):
    cluster.restart("host-1", "--label", "kernel=old")
    eventually(lambda: cluster.json("host", "list", "--label", "kernel=old"), "the label to show")
    cluster.run("vm", "create", "web", "--count", 3, "--on", "host", *SMALL)
    assert cluster.json("drain", "--label", "kernel=old")["vms_moved"] == 1
    assert not vms_on(cluster, "host-1")


def test_vms_that_do_not_fit_are_foretold_by_a_dry_run_and_listed_by_the_drain(start_cluster):
    cluster = start_cluster("--hosts", "2", "--slots", "2")
    cluster.run("vm", "create", "web", "--count", 3, "--on", "host", *SMALL)
    assert "1 of 2 VMs on 1 host would move" in cluster.run("drain", "host-0", "--dry-run", status=1).stdout
    assert not cluster.json("drain", "list") and not cluster.json("host", "show", "host-0")["cordoned"]

    told = cluster.run("drain", "host-0", "--deadline", "10s", status=1).stdout
    [stayed] = vms_on(cluster, "host-0")
    assert re.search(rf"^{stayed} +host-0 +no_capacity", told, re.M)


def test_a_drain_that_moves_nothing_is_not_called_finished(start_cluster):
    cluster = start_cluster("--hosts", "1")
    cluster.run("vm", "create", "web", "--count", 2, *SMALL)
    drain = cluster.json("drain", "host-0", status=1)
    assert (drain["state"], drain["percent_done"], drain["vms_moved"], drain["vms_total"]) == ("INCOMPLETE", 0, 0, 2)
    assert "INCOMPLETE, leaving 2 VMs behind" in cluster.run("drain", "watch", drain["name"], status=1).stdout
    assert re.search(r"incomplete +host-0 +0% +0/2", cluster.run("drain", "list", "--state", "incomplete").stdout)


def test_a_drain_can_be_paused_resumed_and_cancelled(cluster):
    def running():
        return cluster.json("migration", "list", "--state", "running")

    cluster.run("vm", "create", "slow", "--count", 2, "--on", "host-0", *SLOW)
    name = cluster.json("drain", "host-0", "--parallel", 1, "--deadline", "1h", "--priority", 3, "--no-wait")["name"]
    [first] = eventually(running, "the first migration")

    assert cluster.json("drain", "pause", name)["state"] == "PAUSED"
    cluster.run("migration", "cancel", first["name"])
    assert not running()
    assert [drain["priority"] for drain in cluster.json("drain", "list", "--state", "paused")] == [3]

    cluster.run("drain", "resume", name)
    assert len(eventually(running, "another migration")) == 1

    cluster.run("drain", "cancel", name)
    assert "was cancelled" in cluster.run("drain", "watch", name, status=1).stdout
    eventually(lambda: len(cluster.json("vm", "list", "--state", "running")) == 2, "the migration to be cancelled")
    assert vms_on(cluster, "host-0") == ["slow-0", "slow-1"]
