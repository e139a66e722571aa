"""A store whose members run with --insecure, so that no certificate keeps clients from an etcd."""

import shutil
import subprocess

import pytest
from support.cluster import eventually
from support.releases import NEWEST_RELEASE, needs_release, programs_of
from support.store import MEMBERS, await_log, disk, edit_command, logged, run_once, stop


def start_anew_without_tls(start_cluster, members):
    """Leaves the members stopped, with empty disks, of which the first may found a store."""
    cluster = start_cluster("--store-members", len(members), "--hosts", 1)
    stop(cluster, "controller-0", *members)
    for member in members:
        shutil.rmtree(disk(cluster, member))
        edit_command(cluster, member, lambda old: [*old[: old.index("--certs")], *old[old.index("--certs") + 2 :]])
        edit_command(cluster, member, lambda old: [*old, "--insecure"])
    assert run_once(cluster, members[0], "--create").returncode == 0
    return cluster, cluster.flag("controller-0", "--store").split(",")


def confirms_a_write(address):
    command = ["etcdctl", "--endpoints", address, "--command-timeout", "1s", "put", "other", "value"]
    return subprocess.run(command, capture_output=True).returncode == 0


def hold_out(cluster, member):
    """It answers the others, but its disk is taken for another cluster's."""
    disk(cluster, member).mkdir()
    (disk(cluster, member) / "cluster-id").write_text("other/0123\n")
    edit_command(cluster, member, lambda old: [*old, "--cluster-id=production"])


def let_in(cluster, member):
    stop(cluster, member)
    (disk(cluster, member) / "cluster-id").unlink()
    cluster.start_only(member)


@pytest.mark.parametrize("size, too_few", [(3, 1), (5, 2)])
def test_no_write_is_confirmed_until_a_majority_of_the_disks_would_hold_it(start_cluster, size, too_few):
    members = [f"store-{number}" for number in range(size)]
    cluster, addresses = start_anew_without_tls(start_cluster, members)
    for member in members[too_few:]:
        hold_out(cluster, member)
    for member in members:
        cluster.start_only(member)
    await_log(cluster, "store-0", "every value has a checksum")
    for member in members[1:too_few]:
        await_log(cluster, member, "joining")
        eventually(lambda: not (disk(cluster, member) / "incomplete").exists(), "it to catch up")
    for _ in range(3):
        assert not any(map(confirms_a_write, addresses[:too_few]))

    for member in members[too_few:]:
        let_in(cluster, member)
    for address in addresses:
        eventually(lambda: confirms_a_write(address), f"{address} to serve")
    assert logged(cluster, "store-0", "founding the store") == 1


@needs_release(NEWEST_RELEASE)
def test_members_of_the_last_release_join_a_founder_that_had_begun_without_them(start_cluster):
    cluster, addresses = start_anew_without_tls(start_cluster, MEMBERS)
    for member in MEMBERS[1:]:
        hold_out(cluster, member)
    for member in MEMBERS:
        cluster.start_only(member)
    await_log(cluster, "store-0", "every value has a checksum")
    for member in MEMBERS[1:]:
        stop(cluster, member)
    for member in MEMBERS[1:]:
        edit_command(cluster, member, lambda old: [programs_of(NEWEST_RELEASE) / "baton-store", *old[1:]])
        (disk(cluster, member) / "cluster-id").unlink()
        cluster.start_only(member)
    for address in addresses:
        eventually(lambda: confirms_a_write(address), f"{address} to serve")
