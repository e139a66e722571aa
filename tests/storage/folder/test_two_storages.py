"""A cluster whose hosts have two shared folders, on purpose or by mistake."""

import shutil

import pytest
from support.cluster import SMALL, baton, eventually
from support.store import mounted


def storage_of(cluster, host):
    def look():
        storage = cluster.json("host", "show", host).get("storage", {})
        return not storage.get("unconfirmed") and storage.get("id")

    return eventually(look, f"{host} to say which storage it has")


def create_storage(cluster, folder, *flags, **options):
    folder.mkdir(exist_ok=True)
    cluster_id = cluster.flag("controller-0", "--cluster-id")
    return baton("storage", "create", folder, "--cluster-id", cluster_id, *flags, **options)


@pytest.fixture
def second(cluster, tmp_path):
    """The VM db runs on host-0, which has the first."""
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    create_storage(cluster, tmp_path / "second")
    return tmp_path / "second"


def mount(cluster, host, folder):
    cluster.set_flag(host, "--storage-dir", str(folder))
    cluster.restart(host)


def test_each_storage_is_a_pool(cluster, second):
    mount(cluster, "host-2", second)
    first = storage_of(cluster, "host-0")
    assert first == storage_of(cluster, "host-1") == cluster.json("vm", "show", "db")["storage"]
    assert storage_of(cluster, "host-2") == (second / "storage-id").read_text().strip() != first
    cluster.run("vm", "create", "other", "--on", "host-2", *SMALL)

    refused = cluster.run("migrate", "db", "--to", "host-2", status=None)
    assert refused.returncode != 0 and f"must stay on storage {first}" in refused.stdout + refused.stderr
    cluster.run("drain", "host-0")
    assert cluster.listing() == {"db": ("RUNNING", "host-1"), "other": ("RUNNING", "host-2")}

    cluster.crash("host-1")
    cluster.fence("host-1")
    eventually(lambda: "another storage" in cluster.json("vm", "show", "db")["waiting_for"], "the reason")
    cluster.run("host", "undrain", "host-0")
    eventually(lambda: cluster.listing()["db"] == ("RUNNING", "host-0"), "db to restart on its own storage")
    assert cluster.read("db", 1) == 111
    assert not (second / "vms/db").exists()


def test_a_host_that_boots_with_the_wrong_storage_starts_nothing_on_it(cluster, second):
    first = storage_of(cluster, "host-0")
    cluster.crash("host-0")
    cluster.set_flag("host-0", "--storage-dir", str(second))
    cluster.start_only("host-0")
    words = f"this host's VMs are on storage {first}"
    eventually(lambda: words in cluster.json("vm", "show", "db")["waiting_for"], "the VM's reason")
    eventually(lambda: words in cluster.run("host", "show", "host-0").stdout, "the host's reason")
    assert not (second / "vms").exists() and not (second / "hosts").exists()

    mount(cluster, "host-0", cluster.dir / "storage")
    cluster.await_state("vm", "db", "RUNNING")
    assert cluster.read("db", 1) == 111


def mount_a_copy(cluster, host, folder):
    eventually(lambda: len(list(cluster.dir.glob("storage/hosts/*/1"))) == 3, "every host")
    shutil.copytree(cluster.dir / "storage", folder, ignore=shutil.ignore_patterns(".draft-*"))
    mount(cluster, host, folder)


def is_copy(cluster, host):
    return cluster.json("host", "show", host)["storage"].get("is_copy")


def test_no_vm_is_paused_for_a_host_that_has_a_copy_of_its_storage(cluster, second, tmp_path):
    mount_a_copy(cluster, "host-2", tmp_path / "copy")
    # With its registration in both folders, no other host can tell that it has a copy.
    eventually(lambda: is_copy(cluster, "host-2"), "the copy to be noticed")
    shutil.copytree(tmp_path / "copy/hosts/host-2", cluster.dir / "storage/hosts/host-2", dirs_exist_ok=True)
    eventually(lambda: not is_copy(cluster, "host-2"), "the copy to pass for the original")
    name = cluster.json("migrate", "db", "--to", "host-2", "--no-wait")["name"]
    eventually(lambda: "does not see the claim" in cluster.run("host", "show", "host-2").stdout, "the reason")
    cluster.run("migration", "cancel", name, status=None)
    assert int(cluster.await_state("migration", name, "FAILED", "COMPLETED")["tally"]["pause_us"]) == 0
    cluster.run("vm", "write", "db", 2, 222)
    assert cluster.host_of("db") == "host-0"


def test_no_vm_restarts_on_a_host_that_has_a_copy_of_its_storage(cluster, second, tmp_path):
    mount_a_copy(cluster, "host-2", tmp_path / "copy")
    storage_of(cluster, "host-2")
    cluster.run("host", "cordon", "host-1", "--reason", "to leave only host-2")
    cluster.crash("host-0")
    cluster.fence("host-0")

    def restarts_or_is_refused():
        vm = cluster.json("vm", "show", "db")
        assert (vm["state"], vm["host"]) != ("RUNNING", "host-2")
        return "is a copy of storage" in vm.get("waiting_for", "")

    eventually(restarts_or_is_refused, "the VM's reason")
    cluster.crash("host-2")
    cluster.set_flag("host-2", "--storage-dir", str(cluster.dir / "storage"))
    cluster.start_only("host-2")
    eventually(lambda: cluster.listing()["db"] == ("RUNNING", "host-2"), "db to restart on the original")
    assert cluster.read("db", 1) == 111


def test_a_copy_that_is_read_only_as_its_agent_starts_gets_no_vm_and_is_checked_later(cluster, second, tmp_path):
    eventually(lambda: len(list(cluster.dir.glob("storage/hosts/*/1"))) == 3, "every host")
    shutil.copytree(cluster.dir / "storage", tmp_path / "copy", ignore=shutil.ignore_patterns(".draft-*"))
    cluster.run("host", "cordon", "host-1", "--reason", "to leave only host-2")
    run = cluster.json("host", "show", "host-2")["run"]
    with mounted(tmp_path / "copy", "-o", "bind,ro", tmp_path / "copy"):
        mount(cluster, "host-2", tmp_path / "copy")
        eventually(lambda: cluster.json("host", "show", "host-2")["run"] != run, "its next run")
        storage_of(cluster, "host-2")
        cluster.crash("host-0")
        cluster.fence("host-0")

    def is_noticed():
        assert cluster.host_of("db") == "host-0"
        return is_copy(cluster, "host-2")

    eventually(is_noticed, "the copy to be noticed")


def test_a_copy_stays_one_while_no_host_has_the_original(cluster, second, tmp_path):
    mount_a_copy(cluster, "host-2", tmp_path / "copy")
    eventually(lambda: is_copy(cluster, "host-2"), "the copy to be noticed")
    run = cluster.json("host", "show", "host-2")["run"]
    for host in ("host-0", "host-1", "host-2"):
        cluster.crash(host)
    cluster.start_only("host-2")
    eventually(lambda: cluster.json("host", "show", "host-2")["run"] != run, "its next run")
    storage_of(cluster, "host-2")
    assert is_copy(cluster, "host-2")


def test_a_witness_that_has_a_copy_does_not_condemn_the_original(cluster, tmp_path):
    link = tmp_path / "mount"
    link.symlink_to(cluster.dir / "storage")
    mount(cluster, "host-1", link)
    for number in range(3):
        storage_of(cluster, f"host-{number}")
    shutil.copytree(cluster.dir / "storage", tmp_path / "copy", ignore=shutil.ignore_patterns(".draft-*"))
    link.unlink()
    link.symlink_to(tmp_path / "copy")
    cluster.restart("host-0")
    storage_of(cluster, "host-0")
    assert not is_copy(cluster, "host-0")
    eventually(lambda: is_copy(cluster, "host-1"), "the witness's copy to be noticed")


def test_hosts_that_all_change_to_a_copy_take_it_for_their_storage(cluster, tmp_path):
    mount_a_copy(cluster, "host-2", tmp_path / "copy")
    for host in ("host-1", "host-0"):
        mount(cluster, host, tmp_path / "copy")
        storage_of(cluster, host)
    eventually(lambda: not any(is_copy(cluster, f"host-{n}") for n in range(3)), "all to be accepted")
    cluster.run("vm", "create", "db", "--on", "host-2", *SMALL)
    cluster.run("migrate", "db", "--to", "host-1")


@pytest.mark.parametrize("named", [True, False], ids=["under its id", "under a new one"])
def test_a_lost_storage_is_replaced_under_running_agents(cluster, second, named):
    first = storage_of(cluster, "host-0")
    cluster.run("migrate", "db", "--to", "host-1")
    storage = cluster.dir / "storage"
    storage.rename(cluster.dir / "lost")
    create_storage(cluster, storage, *(("--replaces", first) if named else ()))
    cluster.restart("host-1")
    cluster.run("vm", "write", "db", 2, 222)
    eventually(lambda: len({storage_of(cluster, f"host-{n}") for n in range(3)}) == 1, "all to have the new one")
    assert (storage_of(cluster, "host-2") == first) == named
    cluster.run("migrate", "db", "--to", "host-2")
    assert (cluster.read("db", 1), cluster.read("db", 2)) == (111, 222)
    assert "is already storage" in create_storage(cluster, storage, "--replaces", "other", status=1).stderr
