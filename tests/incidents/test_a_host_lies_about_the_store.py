"""A host that was taken over can neither invent a rollback, nor have another host's VM ended."""

import random

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from support.certificates import issue
from support.cluster import SMALL, Cluster, eventually
from support.rogue_host import JUNK, RogueHost
from support.store import latest_restore, restore, stop


def lost_position(cluster_id, key, certificate=None):
    """One that no store has reached, signed with the key in one folder and naming the certificate in another."""
    position = {"generation": random.getrandbits(64), "timeline": random.getrandbits(64), "revision": 1 << 40}
    statement = "Baton's store of {} reached {generation} {timeline} {revision} after []".format(cluster_id, **position)
    private = serialization.load_pem_private_key((key / "tls.key").read_bytes(), None)
    signature = private.sign(statement.encode(), ec.ECDSA(hashes.SHA256()))
    return position | {"signature": signature, "signer": ((certificate or key) / "tls.crt").read_text()}


def is_welcomed(cluster, position):
    """A host that proves a rollback is not welcomed until that is on record."""
    with RogueHost(cluster, "host-2", seen=position) as liar:
        return bool(liar.welcome)


def runs(cluster):
    return [cluster.json("host", "show", host)["run"] for host in ("host-0", "host-1")]


@pytest.fixture(scope="module")
def migrating():
    """The VM `db` is on its way from host-0 to host-1, and host-2's agent is stopped."""
    with Cluster() as cluster:
        cluster.first_runs = runs(cluster)
        cluster.start_slow_migration("db")
        stop(cluster, "host-2")
        yield cluster


@pytest.mark.parametrize(
    "forgery",
    [
        "unsigned",
        "with its own key",
        "with its own key and a controller's certificate",
        "by a controller under another authority",
        "by a controller of another cluster",
        "by a controller that was revoked",
        "altered",
        "with an ancestor added",
    ],
)
def test_a_forged_position_begins_no_generation_and_disturbs_no_migration(migrating, forgery, tmp_path):
    cluster, certs = migrating, migrating.dir / "certs"
    ours, own, controller = (
        cluster.json("cluster", "show")["id"],
        certs / "host-host-2",
        certs / "controller-controller-0",
    )
    genuine = lost_position(ours, controller)

    def revoked():
        stolen = issue(certs, "controller", "stolen")
        cluster.run("revoke", stolen)
        return stolen

    position = {
        "unsigned": lambda: genuine | {"signature": b"", "signer": ""},
        "with its own key": lambda: lost_position(ours, own),
        "with its own key and a controller's certificate": lambda: lost_position(ours, own, controller),
        "by a controller under another authority": lambda: lost_position(ours, issue(tmp_path, "controller", "c")),
        "by a controller of another cluster": lambda: lost_position("another", controller),
        "by a controller that was revoked": lambda: lost_position(ours, revoked()),
        "altered": lambda: genuine | {"revision": genuine["revision"] + 1},
        "with an ancestor added": lambda: genuine | {"earlier_generations": [7]},
    }[forgery]()
    assert is_welcomed(cluster, position), (cluster.dir / "controller-0/log").read_text()[-2000:]
    assert latest_restore(cluster) == 0 and runs(cluster) == cluster.first_runs
    migration = cluster.json("migration", "show", "db")
    assert (migration["state"], migration["attempts"]) == ("RUNNING", 1)


def test_a_position_that_a_controller_signed_begins_one_generation_however_often_it_is_shown(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    processes, first_runs = cluster.vm_processes(), runs(cluster)
    stop(cluster, "host-2")
    position = lost_position(cluster.json("cluster", "show")["id"], cluster.dir / "certs/controller-controller-0")

    assert not is_welcomed(cluster, position)
    generation = eventually(lambda: latest_restore(cluster), "a generation to begin")
    for _ in range(3):
        eventually(lambda: is_welcomed(cluster, position), "a welcome")
    cluster.await_state("vm", "db", "RUNNING")
    cluster.run("vm", "write", "db", 1, 111)
    assert latest_restore(cluster) == generation
    assert cluster.vm_processes() == processes and runs(cluster) == first_runs


def create_db_beside_a_liar(cluster):
    """Returns the record, as host-0 can read it. The VM is on host-1."""
    cluster.run("vm", "create", "db", "--on", "host-1", *SMALL)
    cluster.run("vm", "write", "db", 1, 111)
    stop(cluster, "host-0")
    with RogueHost(cluster, "host-0") as liar:
        return liar.change("db")


def wreck(liar):
    """Raises the epoch, which ends a copy that the record describes, and replaces the journal. Returns the record."""
    record = liar.change("db", kind="RECOVER", epoch=liar.change("db").epoch)
    entry = JUNK | {"from": JUNK["to"], "to": JUNK["to"] + 1}
    liar.send(append={"vm": "db", "append": {"epoch": record.epoch, "entry": entry}})
    assert liar.next("append").appended.owner == (record.owner == "host-0")
    return record


def assert_journal_is_whole(cluster):
    cluster.run("vm", "write", "db", 2, 222, "--timeout", "2m")
    cluster.crash("host-1")
    cluster.start_only("host-1")
    assert (cluster.read("db", 1), cluster.read("db", 2)) == (111, 222)


def test_a_host_that_lists_anothers_vm_as_its_own_gets_neither_the_record_nor_the_journal(cluster):
    record = create_db_beside_a_liar(cluster)
    processes = cluster.vm_processes()
    with RogueHost(cluster, "host-0", seen={"timeline": 7, "revision": 1 << 40}) as liar:
        assert liar.welcome
        liar.claim(record)
        eventually(lambda: cluster.listing()["db"][1] == "host-0", "the claim to be dealt with")
        assert cluster.listing()["db"] == ("UNRECORDED", "host-0")
        assert wreck(liar) == record
    assert cluster.vm_processes() == processes
    assert_journal_is_whole(cluster)


def test_a_claim_during_a_real_restore_leaves_the_real_copy_running_for_an_operator_to_adopt(cluster, tmp_path):
    record = create_db_beside_a_liar(cluster)
    # The record follows a claim only once the host that it names has said that it lacks the VM.
    cluster.run("migrate", "db", "--to", "host-2")
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("migrate", "db", "--to", "host-1")
    eventually(lambda: not cluster.vm_processes("host-2"), "the source's copy to end")
    processes = cluster.vm_processes()
    stop(cluster, "host-1")
    restore(cluster, tmp_path / "backup")
    cluster.await_state("vm", "db", "MISSING")

    with RogueHost(cluster, "host-0") as liar:
        liar.claim(record)
        eventually(lambda: cluster.host_of("db") == "host-0", "the record to follow the claim")
        assert wreck(liar).epoch > record.epoch + 1000
        cluster.start_only("host-1")
        eventually(lambda: cluster.listing()["db"] == ("UNRECORDED", "host-1"), "the real copy to be listed")
        assert cluster.vm_processes() == processes

        # As the runbook says.
        cluster.run("revoke", "host:host-0")
        cluster.await_state("host", "host-0", "UNREACHABLE")
    cluster.run("vm", "adopt", "db", "--on", "host-1")
    cluster.fence("host-0")
    eventually(lambda: cluster.listing()["db"] == ("RUNNING", "host-1"), "the record to follow the real copy")
    assert cluster.vm_processes() == processes
    assert_journal_is_whole(cluster)
