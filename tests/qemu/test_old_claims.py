"""Old claims are deleted on a real folder, also beside an agent of 0.3.0."""

import shutil

from support.cluster import SMALL, eventually
from support.real_guests import PATIENT, Guest, fill_with_images, qemu_img
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.upgrade import install

BATCH = 64


def claims_of(cluster, vm):
    return {int(file.name): file for file in (cluster.dir / "storage/vms" / vm).iterdir() if file.name.isdigit()}


def age(cluster, vm):
    """Repeats the newest claim, as if the VM's agent had restarted many times. The VM must not be running."""
    claims = claims_of(cluster, vm)
    newest = claims[max(claims)]
    for number in range(max(claims) + 1, BATCH + 1):
        shutil.copy(newest, newest.with_name(str(number)))


def is_sealed(cluster, vm):
    return any(file.read_text().startswith("!") for file in claims_of(cluster, vm).values())


def test_a_real_guest_moves_past_a_seal_and_restarts_after_a_fence(start_cluster, tmp_path):
    images = fill_with_images(tmp_path)
    cluster = start_cluster("--images", images)
    qemu_img("create", "-f", "raw", images / "db.raw", "8M")
    guest = Guest(cluster, "db", "--disk", "db.raw")
    cluster.run("vm", "stop", "db", "--force")
    age(cluster, "db")
    cluster.run("vm", "start", "db")
    for host in ("host-1", "host-2"):
        cluster.run("migrate", "db", "--to", host, *PATIENT)
    assert is_sealed(cluster, "db") and guest.ask("write 1 11") == "ok"
    cluster.crash("host-2")
    cluster.fence("host-2")
    eventually(guest.qemu_pids, "the guest to boot elsewhere")
    assert guest.ask("read 1") == "ok 11"


def test_a_vm_that_keeps_moving_keeps_few_claims(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "db", 1, 11)
    for move in range(1, BATCH + 4):
        cluster.run("migrate", "db", "--to", f"host-{move % 2}")
    eventually(lambda: len(claims_of(cluster, "db")) < BATCH + 10, "old claims to go")
    cluster.crash("host-1")
    cluster.fence("host-1")
    eventually(lambda: cluster.listing()["db"] in {("RUNNING", "host-0"), ("RUNNING", "host-2")}, "db to restart")
    assert cluster.read("db", 1) == 11


@needs_release(LAST_RELEASE)
def test_an_agent_of_the_last_release_starts_no_vm_whose_claims_are_sealed(cluster):
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    for move in range(1, BATCH // 2 + 3):
        cluster.run("migrate", "db", "--to", f"host-{move % 2}")
    assert is_sealed(cluster, "db")
    before = claims_of(cluster, "db")
    cluster.crash("host-0")
    install(cluster, "host-0", programs_of(LAST_RELEASE))
    cluster.start_only("host-0")
    eventually(lambda: "is damaged" in (cluster.dir / "host-0/log").read_text(), "the old agent to meet the seal")
    assert not cluster.vm_processes("host-0")
    assert all("host-0" not in file.read_text() for n, file in claims_of(cluster, "db").items() if n not in before)
