"""Members start with disks that are another cluster's, or empty. No copy of any cluster's records may be lost."""

import hashlib
import shutil

import pytest
from support.cluster import eventually
from support.store import (
    MEMBERS,
    assert_store_works_and_remembers,
    await_log,
    await_serving,
    disk,
    edit_command,
    logged,
    run_once,
    start_with_a_write,
    stop,
)


@pytest.fixture
def cluster(start_cluster):
    return start_with_a_write(start_cluster)


def contents(directory):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*") if path.is_file()}


def test_a_foreign_disk_with_a_later_term_stays_out_and_is_kept(cluster, start_cluster):
    other = start_cluster("--store-members", "1", "--hosts", "1")
    for _ in range(8):  # Each start is an election.
        stop(other, "store-0")
        other.run("up")
        await_serving(other, "store-0")
    stop(other, "store-0")
    stop(cluster, "controller-0", *MEMBERS)
    foreign = disk(cluster, "store-2")
    shutil.rmtree(foreign)
    shutil.move(disk(other, "store-0"), foreign)
    before = contents(foreign)

    cluster.run("up")
    assert_store_works_and_remembers(cluster)
    await_log(cluster, "store-2", "belongs to another cluster")
    assert contents(foreign) == before


def test_members_whose_volumes_are_not_mounted_found_nothing(cluster):
    stop(cluster, *MEMBERS)
    for member in MEMBERS:
        disk(cluster, member).rename(cluster.dir / member / "volume")
        # With this in it, `baton up` does not take the directory for a new one, and create a store.
        (disk(cluster, member) / "lost+found").mkdir(parents=True)
    with cluster.background("up"):
        await_log(cluster, "store-0", "every member's disk is empty")
    assert not any(logged(cluster, member, "founding") for member in MEMBERS)

    stop(cluster, *MEMBERS)
    for member in MEMBERS:
        shutil.rmtree(disk(cluster, member))
        (cluster.dir / member / "volume").rename(disk(cluster, member))
    cluster.run("up")
    assert_store_works_and_remembers(cluster)


def test_the_last_disk_founds_the_store_only_when_an_operator_accepts_the_loss(cluster):
    stop(cluster, *MEMBERS)
    for member in MEMBERS[:2]:
        shutil.rmtree(disk(cluster, member))
    with cluster.background("up"):
        await_log(cluster, "store-2", "--accept-data-loss")
    assert not any(logged(cluster, member, "founding") for member in MEMBERS)

    stop(cluster, "store-2")
    assert "already belongs to a cluster" in run_once(cluster, "store-2", "--create").stderr
    assert run_once(cluster, "store-2", "--accept-data-loss").returncode == 0
    cluster.run("up")
    await_serving(cluster, *MEMBERS)
    assert_store_works_and_remembers(cluster)
    assert not (disk(cluster, "store-2") / "founding-allowed").exists()


def test_a_member_that_is_ahead_of_the_store_keeps_its_copy(cluster):
    """The other two go back to a backup while it is away, and a stand-in with an empty disk lets them start."""
    stop(cluster, "controller-0", *MEMBERS)
    for member in MEMBERS[:2]:
        shutil.copytree(disk(cluster, member), cluster.dir / member / "backup")
    for _ in range(4):
        cluster.run("up")
        await_serving(cluster, *MEMBERS)
        stop(cluster, "controller-0", *MEMBERS)
    for member in MEMBERS[:2]:
        shutil.rmtree(disk(cluster, member))
        (cluster.dir / member / "backup").rename(disk(cluster, member))
    own = cluster.program("store-2")["command"]
    edit_command(cluster, "store-2", lambda command: [word.replace("/data", "/stand-in") for word in command])
    with cluster.background("up"):
        await_serving(cluster, *MEMBERS)
    stop(cluster, "store-2")
    edit_command(cluster, "store-2", lambda _: own)
    with cluster.background("up"):
        await_log(cluster, "store-2", "was ahead of the store")
    assert list(disk(cluster, "store-2").glob("diverged-*/member/wal/*.wal"))


def test_creating_the_store_creates_its_cluster_and_a_member_of_another_stays_out(cluster):
    stop(cluster, "controller-0", *MEMBERS)
    for member, cluster_id in zip(MEMBERS, ("another", "production", "production")):
        shutil.rmtree(disk(cluster, member))
        edit_command(cluster, member, lambda command: [*command, "--cluster-id", cluster_id])
    cluster.set_flag("controller-0", "--cluster-id", "production")
    assert run_once(cluster, "store-1", "--create").returncode == 0
    # `baton up` asks for a cluster with the id that it drew, so it cannot be what creates this one.
    with cluster.background("up"):
        await_serving(cluster, "store-1", "store-2")
        await_log(cluster, "store-0", "the other members serve another cluster")
        shown = eventually(lambda: cluster.run("--json", "cluster", "show", status=None).stdout, "the controller")
    assert "production" in shown and "NOT_CREATED" not in shown
    assert not (disk(cluster, "store-0") / "cluster-id").exists()


def test_a_member_that_lists_only_itself_does_not_found_a_second_store(cluster):
    stop(cluster, "store-0")
    everyone = cluster.flag("store-0", "--members")
    cluster.set_flag("store-0", "--members", everyone.split(",")[0])
    with cluster.background("up"):
        eventually(lambda: any(logged(cluster, "store-0", word) for word in ("founding", "--members")), "its decision")
    assert not logged(cluster, "store-0", "founding")
    assert_store_works_and_remembers(cluster)

    stop(cluster, "store-0")
    cluster.set_flag("store-0", "--members", everyone)
    cluster.run("up")
    await_serving(cluster, "store-0")


def test_a_member_keeps_its_longer_log_when_a_store_of_old_disks_has_the_later_term(cluster):
    stop(cluster, "controller-0", *MEMBERS)
    for member in MEMBERS[:2]:
        shutil.copytree(disk(cluster, member), cluster.dir / member / "backup")
    cluster.run("up")
    await_serving(cluster, *MEMBERS)
    for value in range(500):
        assert cluster.ask_guest("host-0", "db", f"write 2 {value}")
    stop(cluster, "controller-0", *MEMBERS)

    for member in MEMBERS[:2]:
        shutil.rmtree(disk(cluster, member))
        (cluster.dir / member / "backup").rename(disk(cluster, member))
    own = cluster.flag("store-2", "--data-dir")
    cluster.set_flag("store-2", "--data-dir", str(cluster.dir / "store-2/stand-in"))
    # Without a controller the store takes few writes, however long this lasts.
    edit_command(cluster, "controller-0", lambda _: ["/bin/sleep", "1h"])
    for stopped in (MEMBERS, MEMBERS, ["store-2"]):  # Each start of them all is an election.
        with cluster.background("up"):
            await_serving(cluster, *MEMBERS)
        stop(cluster, *stopped)
    cluster.set_flag("store-2", "--data-dir", own)
    with cluster.background("up"):
        await_serving(cluster, "store-2")
    assert list(disk(cluster, "store-2").glob("diverged-*/member/wal/*.wal"))


def test_a_good_disk_is_kept_however_far_a_store_of_old_disks_has_gone_on(cluster):
    stop(cluster, "controller-0", *MEMBERS)
    for member in MEMBERS[:2]:
        shutil.copytree(disk(cluster, member), cluster.dir / member / "backup")
    cluster.run("up")
    await_serving(cluster, *MEMBERS)
    cluster.run("vm", "write", "db", 2, 222, "--timeout", "2m")
    stop(cluster, "controller-0", *MEMBERS)

    for member in MEMBERS[:2]:
        shutil.rmtree(disk(cluster, member))
        (cluster.dir / member / "backup").rename(disk(cluster, member))
    own = cluster.flag("store-2", "--data-dir")
    cluster.set_flag("store-2", "--data-dir", str(cluster.dir / "store-2/stand-in"))
    # Its term and its log pass the good disk's.
    for stopped in (MEMBERS, ["store-2"]):
        cluster.run("up")
        await_serving(cluster, *MEMBERS)
        for value in range(100):
            cluster.run("host", "label", "host-0", "--set", f"turn={value}", "--timeout", "2m")
        stop(cluster, *stopped)
    cluster.set_flag("store-2", "--data-dir", own)
    cluster.run("up")
    await_serving(cluster, "store-2")
    assert list(disk(cluster, "store-2").glob("diverged-*/member/wal/*.wal"))

    for member in MEMBERS[:2]:
        stop(cluster, member)
        cluster.run("up")
        await_serving(cluster, member)
        assert not list(disk(cluster, member).glob("diverged-*"))
