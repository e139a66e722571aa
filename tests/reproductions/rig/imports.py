"""What the scripts about imported guests and their images share."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import types
from pathlib import Path

from rig.qemu_guests import cluster_with_images
from support.cluster import PROGRAMS, environment, eventually
from support.real_guests import BOOT, Guest, fill_with_images, own_network, qemu_img

LARGE = 256 << 20


@contextlib.contextmanager
def site(*flags):
    """A cluster with the bridge br0, its folder of images, and a folder that stands for libvirt's host."""
    with own_network("br0", "192.0.2.1/24"), tempfile.TemporaryDirectory(prefix="baton-libvirt-") as old:
        with cluster_with_images("--hosts", "2", "--bridge", "br0", *flags) as (cluster, images):
            yield types.SimpleNamespace(cluster=cluster, images=images, old=Path(fill_with_images(old)))


def domain(devices, kernel_in=None, more="", name="db", kind="qemu"):
    """With `kernel_in` it boots the small guest from that folder, and otherwise from its disks."""
    boot = ""
    if kernel_in:
        boot = f"<kernel>{kernel_in}/kernel</kernel><initrd>{kernel_in}/initrd</initrd><cmdline>{BOOT}</cmdline>"
    return f"""<domain type='{kind}'><name>{name}</name><memory unit='MiB'>128</memory>
<os><type machine='pc-q35-10.0'>hvm</type>{boot}</os>{more}
<devices><console type='pty'/>
{devices}
</devices></domain>"""


def disk(file, target="vda", more="", format="raw"):
    return f"<disk type='file'><driver type='{format}'/><source file='{file}'/><target dev='{target}'/>{more}</disk>"


def overlay(path, base, format="raw"):
    qemu_img("create", "-f", "qcow2", "-F", format, "-b", base, path)


def blank(path):
    qemu_img("create", "-f", "raw", path, "8M")
    return path


def bootable(path, text):
    """A raw disk whose boot sector writes a line to the serial port, and halts."""
    # cli; xor ax,ax; mov ds,ax; mov si,0x7c1a; mov dx,0x3f8; next: lodsb; test al,al; jz end; out dx,al; jmp next; end: hlt; jmp end
    code = bytes.fromhex("fa31c08ed8be1a7cbaf803ac84c07403eeebf8f4ebfd").ljust(0x1A, b"\0")
    path.write_bytes(((code + f"\n{text}\n".encode()).ljust(510, b"\0") + b"\x55\xaa").ljust(8 << 20, b"\0"))
    return path


def say(cluster, *arguments, **options):
    done = cluster.run(*arguments, status=None, **options)
    print(f"$ baton {' '.join(map(str, arguments))}   -> exit {done.returncode}\n{done.stdout}{done.stderr}")
    return done


def plan(cluster, text, *flags):
    """What a dry run of the import lists. Nothing if it is refused without a list."""
    done = cluster.run("--json", "vm", "import", "-", "--dry-run", "--accept-losses", *flags, input=text, status=None)
    return json.loads(done.stdout or "{}")


def first_boot(cluster, name):
    """The line of `bootable` that the guest wrote, or "halted"."""

    def look():
        shown = cluster.json("vm", "show", name)
        if shown["state"] == "HALTED":
            return "halted"
        with contextlib.suppress(OSError):
            found = re.search(
                r"BOOTED [^\n]*(?=\n)", (cluster.dir / shown["host"] / "run" / name / "console.log").read_text()
            )
            return found and found[0]

    return eventually(look, f"{name} to boot or halt")


def guest_over_a_base(at, *flags):
    """The guest db on host-0, whose overlay has 11 in slot 1 from base.raw. Also returns a newer image, which has 22."""
    newer = at.images / "newer.raw"
    maker = Guest(at.cluster, "maker", "--disk", blank(at.images / "made.raw").name)
    for value, path in ((11, at.images / "base.raw"), (22, newer)):
        assert maker.ask(f"write 1 {value}") == "ok"
        shutil.copyfile(at.images / "made.raw", path)
    at.cluster.run("vm", "delete", "maker")
    overlay(at.images / "db.qcow2", "base.raw")
    guest = Guest(at.cluster, "db", "--disk", "db.qcow2,base=base.raw", *flags)
    assert guest.ask("read 1") == "ok 11"
    return guest, newer


def family(pid):
    with contextlib.suppress(OSError):
        children = " ".join(
            open(f"/proc/{pid}/task/{task}/children").read() for task in os.listdir(f"/proc/{pid}/task")
        )
        return [pid, *(each for child in children.split() for each in family(int(child)))]
    return []


def send(process, number):
    for pid in family(process.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def copies_in(folder):
    """The inode numbers of files that are partly copied."""
    with contextlib.suppress(OSError):
        return {status.st_ino for path in folder.rglob("*") if 1 << 20 < (status := path.stat()).st_size < LARGE // 2}
    return set()


@contextlib.contextmanager
def import_paused_in_its_copy(at, host, name, *flags):
    """Imports a domain with a large disk from a folder of that host's. Yields the process, which `send` can continue."""
    (at.old / host).mkdir()
    with bootable(at.old / host / "db.raw", f"BOOTED the disk of {host}").open("ab") as file:
        while file.tell() < LARGE:
            file.write(b"data" * (1 << 18))
    (at.old / host / "db.xml").write_text(domain(disk(file.name), name=name))
    known = copies_in(at.images)
    command = [PROGRAMS / "baton", "--dir", at.cluster.dir, "vm", "import", at.old / host / "db.xml", *flags]
    process = subprocess.Popen(command, env=environment())
    try:
        give_up = time.monotonic() + 20
        while not copies_in(at.images) - known and process.poll() is None and time.monotonic() < give_up:
            time.sleep(0.001)
        send(process, signal.SIGSTOP)
        yield process
    finally:
        if process.poll() is None:
            send(process, signal.SIGKILL)
