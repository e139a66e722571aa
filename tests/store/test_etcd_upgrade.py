"""A running store goes from etcd 3.4 to 3.5, a member at a time, and loses no write whatever happens meanwhile."""

import contextlib
import shutil
import subprocess
import threading

import pytest
from workload import REPOSITORY

from support.cluster import SMALL, eventually
from support.store import MEMBERS, await_log, await_serving, disk, edit_command, run_once, stop

OLD, NEW = (REPOSITORY / "build/etcd" / release / "etcd" for release in ("3.4", "3.5"))
pytestmark = pytest.mark.skipif(not (OLD.exists() and NEW.exists()), reason="needs what scripts/unpack-etcd unpacks")


def use(cluster, member, etcd):
    """For a member that is stopped."""
    edit_command(cluster, member, lambda old: [*(w for w in old if not w.startswith("--etcd=")), f"--etcd={etcd}"])


def upgrade(cluster, member):
    stop(cluster, member)
    use(cluster, member, NEW)
    cluster.start_only(member)
    await_serving(cluster, member)


def cut_power(cluster, *members):
    """At the same moment, as far as the members can tell."""
    with contextlib.ExitStack() as frozen:
        for member in members:
            frozen.enter_context(cluster.paused(member))
        for member in members:
            cluster.crash(member)
    for member in members:
        (cluster.dir / member / "log").write_text("")


@pytest.fixture
def cluster(start_cluster):
    """Its store is made anew on 3.4, whichever etcd is installed."""
    cluster = start_cluster("--store-members", "3", "--hosts", "1")
    backup = cluster.dir / "backup"
    cluster.run("cluster", "backup", backup, "--timeout", "2m")
    stop(cluster, *MEMBERS)
    for member in MEMBERS:
        shutil.rmtree(disk(cluster, member))
        use(cluster, member, OLD)
    cluster_id = cluster.flag("controller-0", "--cluster-id")
    assert run_once(cluster, MEMBERS[0], "--create", "--store-only", "--cluster-id", cluster_id).returncode == 0
    cluster.start_only(*MEMBERS)
    await_serving(cluster, *MEMBERS)
    cluster.run("cluster", "restore", backup, "--timeout", "2m")
    eventually(lambda: cluster.run("vm", "create", "db", *SMALL, status=None).returncode == 0, "a VM")
    return cluster


class Writer(threading.Thread):
    """Has the guest write ever higher numbers, each to a slot of its own."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.confirmed, self.stopped = cluster, [], False
        self.start()

    def run(self):
        number = 0
        while not self.stopped:
            number += 1
            with contextlib.suppress(OSError, subprocess.SubprocessError):
                if self.cluster.ask_guest("host-0", "db", f"write {number % 50} {number}") == "ok":
                    self.confirmed.append(number)

    def await_more(self):
        count = len(self.confirmed)
        eventually(lambda: len(self.confirmed) > count + 20, "more writes")

    def assert_none_is_lost(self):
        """The host crashes, so that they have to come from the store."""
        self.await_more()
        self.stopped = True
        self.join()
        self.cluster.crash("host-0")
        self.cluster.start_only("host-0")
        read = lambda slot: int(self.cluster.run("vm", "read", "db", slot, "--timeout", "2m").stdout)
        for slot, number in {number % 50: number for number in self.confirmed}.items():
            assert read(slot) >= number


def test_members_are_upgraded_one_at_a_time_while_a_guest_writes(cluster):
    writer = Writer(cluster)
    for member in MEMBERS:
        writer.await_more()
        upgrade(cluster, member)
    cut_power(cluster, *MEMBERS)
    cluster.start_only(*MEMBERS)
    await_serving(cluster, *MEMBERS)
    writer.assert_none_is_lost()


def test_the_disks_of_a_stopped_store_open_with_the_new_release(cluster):
    writer = Writer(cluster)
    writer.await_more()
    cut_power(cluster, *MEMBERS)
    for member in MEMBERS:
        use(cluster, member, NEW)
    cluster.start_only(*MEMBERS)
    await_serving(cluster, *MEMBERS)
    writer.assert_none_is_lost()


def test_a_lone_upgraded_member_with_the_best_log_founds_nothing_until_a_second_is_upgraded(cluster):
    writer = Writer(cluster)
    upgrade(cluster, "store-0")
    cut_power(cluster, "store-2")
    writer.await_more()
    cut_power(cluster, "store-0", "store-1")
    shutil.rmtree(disk(cluster, "store-1"))
    cluster.start_only(*MEMBERS)
    await_log(cluster, "store-0", "Upgrade etcd on more members")
    upgrade(cluster, "store-1")
    writer.await_more()
    upgrade(cluster, "store-2")
    writer.assert_none_is_lost()


def test_two_upgraded_members_serve_after_a_power_cut_though_the_third_cannot_join(cluster):
    writer = Writer(cluster)
    # The one that is left is first in line to join.
    upgrade(cluster, "store-1")
    upgrade(cluster, "store-2")
    cut_power(cluster, "store-0")
    writer.await_more()
    cut_power(cluster, "store-1", "store-2")
    cluster.start_only(*MEMBERS)
    await_serving(cluster, "store-1", "store-2")
    writer.await_more()
    upgrade(cluster, "store-0")
    writer.assert_none_is_lost()
