"""`baton up` and `baton down`, and how later commands find a cluster."""

import json
import subprocess

from support.cluster import SMALL, baton, eventually


def test_up_makes_the_shape_that_was_asked_for(start_cluster):
    cluster = start_cluster("--hosts", "2", "--racks", "2", "--legacy-hosts", "1", "--slots", "5")
    hosts = [(host["spec"]["rack"], host["spec"]["protocol"], host["state"]) for host in cluster.json("host", "list")]
    assert hosts == [("rack-0", "PROTOCOL_REUSABLE", "UP"), ("rack-1", "PROTOCOL_LEGACY", "UP")]
    assert "shape is fixed" in cluster.run("up", "--hosts", "9", status=4).stderr


def test_down_ends_its_own_processes_even_orphaned_vms_and_no_others(start_cluster):
    ours, theirs = start_cluster("--hosts", "1"), start_cluster("--hosts", "1")
    for cluster in (ours, theirs):
        cluster.run("vm", "create", "web", *SMALL, "--devices", "2")
    untouched = theirs.lasting_processes()
    ours.kill("host-0")
    ours.run("up")
    assert len(ours.vm_processes()) == 3

    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=ours.dir / "host-0") as visitor:
        ours.run("down", "--keep")
        assert list(ours.processes()) == [visitor.pid]
    assert theirs.lasting_processes() == untouched


def test_down_deletes_the_cluster(cluster):
    cluster.run("down")
    assert not cluster.dir.exists()


def test_a_kept_cluster_resumes_with_its_confirmed_writes(cluster):
    cluster.run("vm", "create", "web", *SMALL)
    cluster.run("vm", "write", "web", 7, 2**64 - 1)
    cluster.run("down", "--keep")
    cluster.run("up")
    assert cluster.run("vm", "read", "web", 7, "--timeout", "2m").stdout == f"{2**64 - 1}\n"


def test_a_program_that_cannot_start_is_named_with_its_last_words(cluster):
    cluster.kill("host-1")
    (cluster.dir / "certs/host-host-1/tls.key").unlink()
    message = cluster.run("up", status=1).stderr
    assert "host-1 has exited" in message and "tls.key" in message


def test_a_cluster_is_found_through_flags_the_environment_or_a_file(shared_cluster, tmp_path):
    address, certificates = shared_cluster.controllers[0], str(shared_cluster.viewer)
    (tmp_path / "cli.toml").write_text(f'controllers = ["{address}"]\ncerts = "{certificates}"\n')
    for flags, variables in [
        (["--controllers", address, "--certs", certificates], {}),
        (["--config", tmp_path / "cli.toml"], {}),
        ([], {"BATON_CONTROLLERS": address, "BATON_CERTS": certificates}),
        ([], {"BATON_DIR": str(shared_cluster.dir)}),
    ]:
        assert len(json.loads(baton("host", "list", "--json", *flags, env=variables).stdout)) == 3


def test_a_guest_of_the_local_cluster_is_not_taken_for_another_clusters(start_cluster):
    local, other = start_cluster("--hosts", "1"), start_cluster("--hosts", "1")
    for cluster in (local, other):
        cluster.run("vm", "create", "db", *SMALL)
    flags_for = lambda cluster: ("--controllers", cluster.controllers[0], "--certs", cluster.operator)
    local.run("vm", "write", "db", 1, 111, *flags_for(local))
    local.run("vm", "write", "db", 1, 222, *flags_for(other), status=2)
    assert local.run("vm", "read", "db", 1).stdout == "111\n"


def test_commands_go_on_to_the_next_controller_when_one_is_frozen_or_dead(start_cluster):
    cluster = start_cluster("--controller-count", "2")
    with cluster.paused("controller-0"):
        cluster.run("vm", "create", "first", *SMALL, "--no-wait", "--timeout", "2m")
    cluster.kill("controller-0")
    cluster.run("vm", "create", "second", *SMALL, "--no-wait", "--timeout", "2m")
    eventually(lambda: len(cluster.json("vm", "list", "--state", "running")) == 2, "both VMs to run")
