"""from_libvirt IMAGE_FOLDER WORK_FOLDER, as root in namespaces of its own. It exits with 0 only if all was right."""

import json
import shutil
import sys
from pathlib import Path
from typing import Any

from lab.commands import Done, run, until
from lab.scenario import say

from . import bank, libvirt
from .libvirt import ADDRESS, NAME

IMAGE, WORK = Path(sys.argv[1]), Path(sys.argv[2])
DRAINS = 10
CLIENTS = 3
TIME_TO_BOOT_S = 600
# An emulated guest may share its cores, and this run is not about speed.
PATIENT = ("--pause-budget", "5s", "--deadline", "10m")
VARIABLE = "/sys/firmware/efi/efivars/Note-5f0c2a1e-8b1d-4c3a-9e57-0123456789ab"
IDENTITY = {
    "UUID": "cat /sys/class/dmi/id/product_uuid",
    "machine": "hostname; cat /etc/machine-id /var/lib/cloud/data/instance-id /etc/ssh/ssh_host_ed25519_key.pub",
    "addresses": "ip -brief link; ip -brief -4 address; ls /sys/class/net/enp1s0/queues",
    "disks": "lsblk --nodeps --noheadings --sort name --output name,size,ro,serial; ls /dev/disk/by-id /dev/disk/by-uuid",
    "data": "sha256sum /dev/sda",
    "UEFI": f"od -An -c {VARIABLE}; od -An -tu1 /sys/firmware/efi/efivars/SecureBoot-*",
    "processors": "grep 'model name' /proc/cpuinfo",
}
LEAVE_MARKS = (
    f"""head -c 1M /dev/urandom >/dev/sda; printf '\\7\\0\\0\\0from libvirt' >/tmp/note; cp /tmp/note {VARIABLE}"""
)


def baton(*words: object, check: bool = True) -> Done:
    return run("baton", "--dir", WORK / "cluster", *words, check=check, timeout=900)


def shown() -> Any:
    return json.loads(baton("vm", "show", NAME, "--json").stdout)


def ssh(command: str, check: bool = True) -> Done:
    options = ("StrictHostKeyChecking=accept-new", f"UserKnownHostsFile={WORK}/known_hosts", "ConnectTimeout=20")
    flags = (f"-o{option}" for option in options)
    return run("ssh", "-q", "-F", "/dev/null", "-i", IMAGE / "key", *flags, f"root@{ADDRESS}", command, check=check)


def await_boot() -> None:
    ready = "test -f /run/cloud-init/result.json && pg_isready"
    until("the guest has booted", lambda: ssh(ready, check=False).returncode == 0, TIME_TO_BOOT_S)


def identity() -> dict[str, str]:
    return {name: ssh(f"set -e; {command}").stdout for name, command in IDENTITY.items()}


def require_identity(before: dict[str, str]) -> None:
    for name, now in identity().items():
        assert now == before[name], f"its {name} differs. Under libvirt:\n{before[name]}Now:\n{now}"


def import_domain(*flags: str) -> Done:
    (WORK / "domain.xml").write_text(libvirt.virsh("dumpxml", NAME))
    done = baton("vm", "import", WORK / "domain.xml", "--timeout", "5m", *flags, check=False)
    say(f"baton vm import {' '.join(flags)}: exit {done.returncode}\n{done.stdout}")
    return done


def live_under_libvirt() -> dict[str, str]:
    libvirt.start_daemon(WORK)
    libvirt.install(IMAGE / "base.qcow2", WORK / "libvirt")
    await_boot()
    ssh(LEAVE_MARKS)
    bank.open_accounts(ADDRESS, CLIENTS)
    before = identity()
    say("under libvirt:\n" + "".join(before.values()))
    (WORK / "running.xml").write_text(libvirt.virsh("dumpxml", NAME))
    return before


def drain_under_load() -> None:
    clients = [bank.Client(ADDRESS, number) for number in range(CLIENTS)]

    def await_commits() -> None:
        goals = {client: client.commits + 20 for client in clients}
        until("each client has gone on", lambda: all(c.error or c.commits >= goal for c, goal in goals.items()), 300)
        assert not any(client.error for client in clients), [client.error for client in clients]

    boot = ssh("cat /proc/sys/kernel/random/boot_id").stdout
    for client in clients:
        client.start()
    for number in range(1, DRAINS + 1):
        await_commits()
        host = shown()["host"]
        baton("drain", host, *PATIENT)
        assert shown()["host"] != host and shown()["started_from"] == "migration"
        baton("host", "undrain", host)
        say(f"drain {number}: from {host} to {shown()['host']}")
    await_commits()
    for client in clients:
        client.ending.set()
        client.join()
        assert not client.error, client.error
        client.audit()
    assert ssh("cat /proc/sys/kernel/random/boot_id").stdout == boot, "the guest has booted again"
    longest_ms = 1000 * max(client.longest_wait_s for client in clients)
    say(f"{sum(client.commits for client in clients)} commits, all right; the longest took {longest_ms:.0f} ms")
    say("\n" + baton("migration", "list").stdout)

    baton("vm", "restart", NAME, "--elsewhere", "--timeout", "5m")
    await_boot()
    for client in clients:
        client.audit()
    say("after a restart on another host, the database has every commit")


def main() -> None:
    shutil.rmtree(WORK, ignore_errors=True)
    (WORK / "images").mkdir(parents=True)
    for command in (
        "link set lo up",
        "link add br0 address 02:00:00:00:00:01 up type bridge",
        "address add 192.0.2.1/24 dev br0",
    ):
        run("ip", *command.split())
    before = live_under_libvirt()
    baton("up", "--images", WORK / "images", "--bridge", "br0")
    assert "is in use" in import_domain("--accept-losses").stdout
    libvirt.shut_down()
    assert "add --accept-losses" in import_domain().stdout
    assert import_domain("--accept-losses").returncode == 0
    libvirt.virsh("undefine", "--keep-nvram", NAME)
    await_boot()
    require_identity(before)
    say("under Baton it has the same disks, addresses and identity")
    drain_under_load()
    require_identity(before)
    baton("vm", "stop", NAME, "--timeout", "5m")
    baton("down")
    for large in ("images", "libvirt"):
        shutil.rmtree(WORK / large)
    say("passed")


main()
