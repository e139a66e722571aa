"""Real hosts move VMs to and from the independent legacy peer."""

import pytest
from support.api import Api
from support.certificates import issue
from support.cluster import eventually
from workload.messages import progress_pb, spec_pb

from .host import LegacyHost
from .wire import kind

KIB = 1024
INITIAL_BYTES = 256 * KIB
REGROWN_BYTES = 128 * KIB
SLOTS = {1: 11, 200: 2**63 + 5}
ONCE_IN_PRECOPY = {"on": spec_pb.Regrowth.TIMER, "first_ms": 3000, "every_ms": 1000, "times": 1}
AT_EVERY_PAUSE = {"on": spec_pb.Regrowth.PAUSE}


@pytest.fixture
def old(cluster):
    """The peer, as the host `old` of `cluster`."""
    with LegacyHost("old", issue(cluster.dir / "certs", "host", "old"), cluster.controllers[0]) as host:
        eventually(lambda: cluster.run("host", "show", "old", status=None).returncode == 0, "the peer to register")
        yield host


def create_vm(cluster, devices=3, regrow=None):
    group = {"count": devices, "model": "a1", "initial_bytes": INITIAL_BYTES, "state_bytes": 32 * KIB}
    group |= {"final_bytes": 4 * KIB, "can_regrow": bool(regrow)}
    group["behaviour"] = {"regrow": [{"bytes": REGROWN_BYTES, "chance": 1, **regrow}] if regrow else []}
    guest = {"seed": 7, "zero_fraction": 0.25, "dirty_bytes_per_s": 256 * KIB, "hot_fraction": 0.1}
    spec = {"memory_bytes": 4096 * KIB, "devices": [group] if devices else [], "behaviour": guest}
    Api(cluster).CreateVm(name="web", host="host-0", spec=spec, idempotency_key="web")
    eventually(lambda: cluster.json("vm", "show", "web")["state"] == "RUNNING", "the VM to boot")
    for slot, value in SLOTS.items():
        cluster.run("vm", "write", "web", slot, value)


def migrate(cluster, to, deadline="1m", status=0):
    flags = "--to", to, "--pause-budget", "20s", "--deadline", deadline
    return cluster.json("migrate", "web", *flags, status=status)


def assert_runs_intact(cluster, host, started_from="migration"):
    assert cluster.host_of("web") == host
    assert {slot: int(cluster.run("vm", "read", "web", slot).stdout) for slot in SLOTS} == SLOTS
    cluster.run("vm", "write", "web", 2, 22)
    # Replaying the journal would bring the slots back too.
    assert eventually(lambda: cluster.json("vm", "show", "web")["started_from"], "its origin") == started_from
    eventually(lambda: cluster.vm_processes() == cluster.vm_processes(host), "the other copies to go")


def kinds(attempt):
    return [kind(frame) for frame in attempt.heard]


def aborted_for_regrowth(attempt):
    reasons = [frame.abort.failure.reason for frame in attempt.heard if kind(frame) == "abort"]
    return progress_pb.REASON_LEGACY_REGROWTH in reasons and not attempt.granted


def take_vm_that_regrew(cluster, old):
    """Leaves the peer with streams that each hold a second batch of initial state."""
    create_vm(cluster, regrow=ONCE_IN_PRECOPY)
    old.can_load = lambda stream: len(stream) >= INITIAL_BYTES + REGROWN_BYTES
    return migrate(cluster, "old")


def before_the_regrowth(cargo):
    return dict.fromkeys(cargo.markers, INITIAL_BYTES)


@pytest.mark.parametrize("devices", [0, 3])
def test_a_vm_passes_through_the_peer_intact(cluster, old, devices):
    create_vm(cluster, devices)
    migrate(cluster, "old")
    eventually(lambda: not cluster.vm_processes(), "the peer to hold the only copy")
    migrate(cluster, "host-1")

    assert_runs_intact(cluster, "host-1")
    assert kinds([*old.departures.values()][-1]).count("legacy_ack") == 1


def test_a_byte_that_the_peer_changes_is_caught(cluster, old):
    create_vm(cluster)
    migrate(cluster, "old")
    pages = old.cargoes["web"].pages
    pages[min(pages)] = bytes([pages[min(pages)][0] ^ 1]) + pages[min(pages)][1:]

    assert migrate(cluster, "host-1", status=1)["failure"]["reason"] == "REASON_CHECKSUM"
    assert cluster.host_of("web") == "old" and not cluster.vm_processes("host-1")


def test_a_reusable_source_sends_its_markers_last_so_that_they_cover_regrowth(cluster, old):
    assert take_vm_that_regrew(cluster, old)["attempts"] == 1

    [arrival] = old.arrivals.values()
    assert min(arrival.cargo.markers.values()) >= INITIAL_BYTES + REGROWN_BYTES
    chunks = [frame.chunk for frame in arrival.heard[: kinds(arrival).index("marker")]]
    assert sum(sum(chunk.pages[1::2]) for chunk in chunks) >= 0.9 * len(arrival.cargo.pages)


def test_a_reusable_source_tries_again_when_a_device_regrows_after_its_marker(cluster, old):
    create_vm(cluster, regrow=AT_EVERY_PAUSE | {"times": 1})
    migrate(cluster, "old")

    first, *_, last = old.arrivals.values()
    assert first.acknowledged and aborted_for_regrowth(first) and "finish" not in kinds(first)
    assert last.granted
    migrate(cluster, "host-1")
    assert_runs_intact(cluster, "host-1")


def test_a_reusable_source_keeps_a_vm_that_always_regrows_after_its_markers(cluster, old):
    create_vm(cluster, regrow=AT_EVERY_PAUSE)
    migration = migrate(cluster, "old", deadline="20s", status=1)

    assert migration["failure"]["reason"] == "REASON_LEGACY_REGROWTH" and migration["attempts"] > 1
    assert int(migration["finished_at"]) - int(migration["started_at"]) >= 8000  # Half the deadline, less a backoff.
    assert not any("finish" in kinds(arrival) for arrival in old.arrivals.values())
    assert_runs_intact(cluster, "host-0", started_from="boot")


def test_a_reusable_destination_refuses_state_that_regrew_after_the_markers(cluster, old):
    take_vm_that_regrew(cluster, old)
    old.markers = before_the_regrowth
    migration = migrate(cluster, "host-1", deadline="20s", status=1)

    assert migration["failure"]["reason"] == "REASON_LEGACY_REGROWTH" and migration["attempts"] > 1
    assert not any("prepared" in kinds(departure) for departure in old.departures.values())
    assert cluster.host_of("web") == "old" and not cluster.vm_processes("host-1")


def test_a_reusable_destination_takes_a_later_attempt_whose_markers_cover_the_regrowth(cluster, old):
    take_vm_that_regrew(cluster, old)
    old.markers = lambda cargo: cargo.markers if old.departures else before_the_regrowth(cargo)
    migrate(cluster, "host-1")

    assert aborted_for_regrowth([*old.departures.values()][0])
    assert_runs_intact(cluster, "host-1")


def test_a_destination_of_an_unknown_version_fails_the_migration_at_once(cluster, old):
    create_vm(cluster)
    old.version = 99
    migration = migrate(cluster, "old", status=1)

    assert migration["failure"]["reason"] == "REASON_INCOMPATIBLE" and migration["attempts"] == 1
    assert "only version 99 is spoken" in migration["failure"]["detail"]
    assert_runs_intact(cluster, "host-0", started_from="boot")
