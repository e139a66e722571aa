"""A host can wreck its own VMs' state. It cannot fill the store, nor keep a VM from being recovered elsewhere."""

import signal
import time

import pytest
from support.api import Api
from support.cluster import SMALL, eventually
from support.rogue_host import RogueHost
from workload.messages import generated, pb, progress_pb

KIB, MIB = 1 << 10, 1 << 20


@pytest.fixture
def rogue(cluster):
    """In the place of host-0's agent. It owns the VM `own`, and host-1 owns `other`."""
    cluster.run("vm", "create", "own", "--on", "host-0", *SMALL)
    cluster.run("vm", "create", "other", "--on", "host-1", *SMALL)
    cluster.run("vm", "write", "own", 1, 11)
    cluster.kill("host-0", signal.SIGTERM)
    cluster.crash("host-0")
    with RogueHost(cluster, "host-0") as host:
        yield host


def append(rogue, epoch, start, end, size, compacts=False):
    entry = {"from": start, "to": end, "content": bytes(size), "compacts": compacts}
    rogue.send(append={"vm": "own", "append": {"epoch": epoch, "entry": entry}})


def journal_length(rogue, epoch):
    """An entry that begins beyond the journal's end is refused, with the length."""
    append(rogue, epoch, 10**6, 10**6 + 1, 0)
    return rogue.next("append").appended.length


def test_a_huge_journal_entry_is_refused_and_is_not_stored(cluster, rogue):
    epoch = rogue.change("own").epoch
    length = journal_length(rogue, epoch)
    append(rogue, epoch, length, length + 1, 2 * MIB)
    assert "baton.journal.Entry.content" in rogue.next("refused")
    assert journal_length(rogue, epoch) == length

    cluster.managed_write("host-1", "other", 1, 22)
    cluster.run("revoke", "host:host-0")
    cluster.fence("host-0")
    assert cluster.run("vm", "read", "own", 1, "--timeout", "2m").stdout == "11\n"


def test_a_journal_cannot_grow_without_a_snapshot(rogue):
    epoch = rogue.change("own").epoch
    first = journal_length(rogue, epoch)
    append(rogue, epoch, first, first + 1, 100 * KIB)
    for length in range(first, first + 200):
        append(rogue, epoch, length, length + 1, 4 * KIB)
        # A controller would drop most of a flood unread. It does not answer an entry that should be a snapshot.
        assert (length + 1) % 64 == 0 or rogue.next("append")
    rogue.send(change={"vm": "own", "change": {"kind": "RECOVER", "epoch": epoch}})
    journal = rogue.next("change").journal
    assert 60 < len(journal) <= 64
    assert sum(len(entry.content) for entry in journal) <= 260 * KIB


def test_a_hosts_writes_are_held_to_a_rate(cluster, rogue):
    epoch = rogue.change("own").epoch
    began = time.monotonic()
    for _ in range(256):
        append(rogue, epoch, 0, 10**6, 256 * KIB, compacts=True)
    cluster.managed_write("host-1", "other", 1, 22)
    assert rogue.change("own").epoch == epoch
    # Of these 64 MiB, 32 pass at once and the rest at 4 MiB/s. A slow machine only makes it longer.
    assert time.monotonic() - began > 7


@pytest.mark.parametrize("size", [3 * MIB, 5 * MIB])
def test_huge_statistics_in_a_release_do_not_wedge_the_vm(cluster, rogue, size):
    rogue.change("own", kind="STARTED", epoch=rogue.change("own").epoch)
    migration = cluster.json("migrate", "own", "--no-wait", "--deadline", "1h")["name"]
    attempt = eventually(lambda: rogue.change("own").attempt.number, "an attempt")
    rogue.change("own", kind="CLOSE", attempt=attempt, ending={"failure": {"reason": "REASON_STALLED"}})

    # Field 99 is not one that the controller knows.
    padding = generated("journal").Entry(content=bytes(size)).SerializeToString()
    statistics = progress_pb.Tally.FromString(b"\x08\x07\x9a\x06" + padding[1:])
    release = {"kind": "RELEASE", "attempt": attempt, "ending": {"tally": statistics}}
    if size < 4 * MIB:
        assert rogue.change("own", **release).ending.tally == progress_pb.Tally(sent_bytes=7)
    else:
        rogue.send(change={"vm": "own", "change": release})
        assert "at most" in rogue.next("refused")
        assert not rogue.change("own").ending.tally.sent_bytes

    cluster.run("revoke", "host:host-0")
    cluster.fence("host-0")
    assert cluster.run("vm", "read", "own", 1, "--timeout", "2m").stdout == "11\n"
    eventually(lambda: Api(cluster).GetMigration(name=migration).state == pb.Migration.FAILED, "the migration to end")
    cluster.run("vm", "delete", "own")
