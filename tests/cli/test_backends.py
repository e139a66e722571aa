"""A spec's backend and that backend's settings, against a real cluster."""

import json
import shutil
import signal
from pathlib import Path


from support.api import Api
from support.cluster import PROGRAMS, SMALL, eventually
from support.releases import LAST_RELEASE, needs_release, programs_of

BUSY = (*SMALL, "--dirty", "1MiB/s", "--devices", 2, "--load", "5ms", "--regrow", "64KiB", "--regrow-times", 1)


def test_each_flag_of_a_simulated_vm_reaches_its_spec(shared_cluster):
    more = ("--packed", "--bulk-load", "2MiB/s", "--regrow-every", "3s", "--stop", "1ms", "--resume", "2ms")
    [vm] = shared_cluster.json("vm", "create", "flags", *BUSY, *more)
    guest, [devices] = vm["spec"]["behaviour"], vm["spec"]["devices"]
    assert (guest["dirty_bytes_per_s"], guest["hot_fraction"], guest["packed"]) == (2**20, 0.1, True)
    assert int(guest["seed"]) != 0
    assert (devices["can_regrow"], devices["stop_ms"], devices["resume_ms"]) == (True, 1, 2)
    assert (devices["behaviour"]["load_ms"], devices["behaviour"]["bulk_load_bytes_per_s"]) == (5, 2**21)
    [regrowth] = devices["behaviour"]["regrow"]
    assert (regrowth["bytes"], regrowth["chance"], regrowth["every_ms"], regrowth["times"]) == ("65536", 1, 3000, 1)


def test_a_client_that_names_no_backend_gets_a_simulated_vm_that_behaves_as_asked(shared_cluster):
    regrowth = {"bytes": 4096, "on": "ACK_IN_FLIGHT", "chance": 1}
    devices = {"count": 1, "model": "a1", "initial_bytes": 4096, "can_regrow": True}
    devices["behaviour"] = {"load_ms": 300, "regrow": [regrowth]}
    Api(shared_cluster).CreateVm(
        name="client", spec={"memory_bytes": 2**20, "behaviour": {"seed": 7}, "devices": [devices]}
    )
    assert shared_cluster.await_state("vm", "client", "RUNNING")["spec"]["behaviour"]["seed"] == "7"
    assert "simulated" in shared_cluster.run("vm", "show", "client").stdout
    migration = json.loads(shared_cluster.run("--json", "migrate", "client").stdout.splitlines()[-1])
    assert int(migration["finished_at"]) - int(migration["started_at"]) >= 300
    tally = eventually(lambda: shared_cluster.json("migration", "show", "client").get("tally"), "the source's tally")
    # Only a host with --test-points tells its VMs of acknowledgments.
    assert tally["regrowths"] == 0


def test_a_vm_needs_a_host_with_its_backend(shared_cluster):
    assert shared_cluster.json("host", "show", "host-0")["spec"]["backends"] == ["simulated"]
    shared_cluster.run("vm", "create", "named", *SMALL, "--backend", "simulated")
    assert "backend other" in shared_cluster.run("vm", "create", "other", "--backend", "other", status=4).stderr
    assert "--dirty" in shared_cluster.run("vm", "create", "other", "--backend", "other", *BUSY, status=2).stderr


@needs_release(LAST_RELEASE)
def test_a_vm_process_of_an_earlier_release_runs_on_under_this_agent_and_migrates(cluster, tmp_path):
    released = programs_of(LAST_RELEASE)

    def run_agent_from(folder):
        cluster.kill("host-0", signal.SIGTERM)
        state = json.loads((cluster.dir / "cluster.json").read_text())
        next(each for each in state["programs"] if each["name"] == "host-0")["command"][0] = str(folder / "baton-host")
        (cluster.dir / "cluster.json").write_text(json.dumps(state))
        cluster.start("host-0")

    for program in ("baton-host", "baton-disk"):
        shutil.copy(PROGRAMS / program, tmp_path)
    for program in ("baton-vm", "baton-device"):
        (tmp_path / program).symlink_to(released / program)
    run_agent_from(tmp_path)
    cluster.run("vm", "create", "old", "--on", "host-0", *BUSY)
    cluster.run("vm", "write", "old", 1, 11)
    processes = cluster.vm_processes("host-0")
    assert {Path(f"/proc/{pid}/exe").readlink().parent for pid in processes} == {released.resolve()}

    run_agent_from(PROGRAMS)
    cluster.run("vm", "write", "old", 2, 22)
    assert cluster.vm_processes("host-0") == processes
    cluster.run("migrate", "old", "--to", "host-1")
    assert (cluster.host_of("old"), cluster.read("old", 1), cluster.read("old", 2)) == ("host-1", 11, 22)
