"""An import and the files of other imports, other VMs and other storages."""

import contextlib
import os
import re
import shutil
import signal
import subprocess

import pytest
from support.cluster import PATIENCE_S, PROGRAMS, baton, environment, eventually
from support.real_guests import Guest
from qemu.libvirt.test_import import contents, disk, overlay, run, site, small

__all__ = ["site"]


def with_disk(site, folder, text, name="db"):
    """A domain whose raw disk, which begins with that text, is in that folder of libvirt's host."""
    (site.old / folder).mkdir()
    (site.old / folder / "db.raw").write_bytes(text.encode().ljust(1 << 20))
    return small(site, disk(site.old / folder / "db.raw", format="raw"), name=name)


@contextlib.contextmanager
def held_in_its_copy(site, label, text, *flags):
    """Yields a function that lets the import go on once it has copied its disk, and returns its status and errors."""
    tools = site.old / f"tools-{label}"
    tools.mkdir()
    wait = f"touch {tools}/copied; until test -e {tools}/go; do sleep 0.05; done"
    (tools / "cp").write_text(f'#!/bin/sh\n{shutil.which("cp")} "$@"\ncase "$*" in *db.raw*) {wait};; esac\n')
    (tools / "cp").chmod(0o755)
    (tools / "db.xml").write_text(text)
    command = [PROGRAMS / "baton", "--dir", site.cluster.dir, "vm", "import", tools / "db.xml", "--no-wait", *flags]
    path = f"{tools}:{os.environ['PATH']}"
    with subprocess.Popen(command, env=environment(PATH=path), stderr=subprocess.PIPE, text=True) as process:

        def go_on(wait=True):
            (tools / "go").touch()
            return (process.communicate(timeout=PATIENCE_S)[1], process.returncode) if wait else process

        try:
            eventually((tools / "copied").exists, "the copy")
            yield go_on
        finally:
            process.kill()
            (tools / "go").touch()


def start_of(path):
    return path.read_bytes()[:16].strip().decode()


def test_of_two_imports_of_one_name_the_one_that_succeeds_has_its_own_disk(site):
    with (
        held_in_its_copy(site, "one", with_disk(site, "one", "first")) as first,
        held_in_its_copy(site, "two", with_disk(site, "two", "second")) as second,
    ):
        assert first()[1] == 0 and second()[1] == 4
    assert start_of(site.images / "db/db.raw") == "first"
    assert not list(site.images.glob("db/.*.part"))


def test_what_a_killed_import_had_copied_is_removed_by_the_next(site):
    text = with_disk(site, "one", "first")
    with held_in_its_copy(site, "one", text):
        pass
    assert list(site.images.glob("db/.*.part"))
    run(site, text)
    assert not list(site.images.glob("db/.*.part"))


def test_copies_stay_if_the_token_file_fails_once_the_vm_is_made(site):
    (site.old / "job").mkdir()
    flags = ("--token-file", site.old / "job/token", "--timeout", "2m")
    with held_in_its_copy(site, "one", with_disk(site, "one", "first"), *flags) as go_on:
        with site.cluster.paused("controller-0"):
            process = go_on(wait=False)
            eventually((site.images / "db/initrd").exists, "the last copy")
            # It now waits for the controller.
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1.5)
            shutil.rmtree(site.old / "job")
        assert process.wait(PATIENCE_S) == 2
    assert start_of(site.images / "db/db.raw") == "first"


def test_a_refused_import_removes_no_file_that_a_vm_has(site):
    with held_in_its_copy(site, "one", with_disk(site, "one", "first")) as go_on:
        kernel = ("--kernel", "db/db.raw", "--no-wait")
        site.cluster.run("vm", "create", "db", *kernel)
        assert go_on()[1] == 4
    assert list(contents(site.images / "db")) == ["db.raw"]


def test_a_repeat_advises_removing_nothing_and_with_its_key_succeeds(site):
    text = with_disk(site, "one", "first")
    run(site, text, "--idempotency-key", "once")

    def images():
        """A running guest raises the storage's marks whenever it likes."""
        return {name: digest for name, digest in contents(site.images).items() if not name.startswith(".mark")}

    before = images()
    said = run(site, text, status=4).stderr
    assert "already a VM named db" in said and "remove" not in said
    assert "already a VM named db" in run(site, text, "--idempotency-key", "other", status=4).stderr
    run(site, text, "--idempotency-key", "once")
    assert images() == before


def test_another_domain_is_no_repeat_though_it_has_the_key_and_the_same_paths(site):
    text = with_disk(site, "one", "first")
    run(site, text, "--idempotency-key", "once", "--no-wait")
    (site.old / "one").rename(site.old / "imported")
    assert with_disk(site, "one", "second") == text
    assert "used for a different" in run(site, text, "--idempotency-key", "once", status=2).stderr


def test_a_file_that_is_in_the_way_is_said_to_be_its_vms(site):
    (site.images / "db").mkdir()
    (site.images / "db/db.raw").write_text("another's")
    site.cluster.run("vm", "create", "other", "--disk", "db/db.raw", "--no-wait")
    said = run(site, with_disk(site, "one", "first"), status=4).stderr
    assert "VM other has it" in said and "move" not in said


def test_an_import_that_got_no_answer_is_repeated_as_it_advises(site):
    (site.old / "one").mkdir()
    overlay(site.old / "one/db.raw.qcow2", site.folder / "base.qcow2", "qcow2")
    text = small(site, disk(site.old / "one/db.raw.qcow2"), name="db")
    with held_in_its_copy(site, "one", text, "--timeout", "3s") as go_on:
        site.cluster.kill("controller-0", signal.SIGKILL)
        said, status = go_on()
    assert status == 5
    site.cluster.run("up")
    run(site, text, *re.search("safely, add (.*)", said)[1].split(), "--timeout", "2m")
    assert Guest.existing(site.cluster, "db").ask("write 1 11") == "ok"


def test_a_vm_goes_only_to_a_host_of_the_storage_that_has_its_files(site):
    cluster, second = site.cluster, site.old / "second"
    second.mkdir()
    baton("storage", "create", second, "--cluster-id", cluster.flag("controller-0", "--cluster-id"))
    (second / "images").mkdir(exist_ok=True)
    text = with_disk(site, "one", "first")
    assert "not the storage that the hosts have" in run(site, text, "--images", second / "images", status=4).stderr
    (second / "storage-id").write_text("0123456789abcdef\n")
    assert "which no host" in run(site, text, "--images", second / "images", "--dry-run", status=4).stderr
    assert "not the folder" in run(site, text, "--images", site.folder, "--dry-run", status=2).stderr

    cluster.set_flag("host-1", "--storage-dir", str(second))
    cluster.restart("host-1")
    eventually(lambda: cluster.json("host", "show", "host-1")["storage"]["id"] == "0123456789abcdef", "its storage")
    assert "choose another" in run(site, text, "--images", site.images, "--on", "host-1", "--dry-run", status=4).stderr
    for host, images in (("host-0", site.images), ("host-1", second / "images")):
        for name in (f"{host}-a", f"{host}-b"):
            run(site, text, "--images", images, "--name", name)
            assert cluster.host_of(name) == host
