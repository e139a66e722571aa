"""Real guests: their specs, and a client that keeps one TCP connection to each for as long as that lasts."""

import contextlib
import json
import os
import socket
import time
from collections.abc import Callable, Iterator
from random import Random
from time import monotonic as now

from . import Item
from .guests import MIB, SLOTS, VALUES
from .site import STORAGE, TOP, Site, by_machine, sh

NAMES = [f"real-{i}" for i in range(3)]
BOOT = "console=ttyS0 quiet mitigations=off cryptomgr.notests no_timer_check tsc=reliable"


def address(name: str) -> str:
    return f"192.0.2.{10 + int(name[5:])}"


def spec_of(name: str, number: int) -> Item:
    """A name keeps its disk when it is created again. real-0 outwrites its link, and real-2 has devices that regrow."""
    disk = name + (".raw" if name == "real-0" else ".qcow2")
    if not os.path.exists(path := f"{STORAGE}/images/{disk}"):
        sh(f"qemu-img create -f {disk.split('.')[1]} {path} 8M")
    work = "hot=20 dirty=70000" if name == "real-0" else "fill=8 hot=4 dirty=1000"
    line = f"{BOOT} {work} address={address(name)}/24 disk_load={int(name == 'real-1')} devices={2 * (name == 'real-2')} id={number}"
    qemu: Item = dict(
        kernel="kernel", initrd="initrd", command_line=line, disks=[{"image": disk}], nics=[{"bridge": "br0"}]
    )
    qemu.update(vcpus=2 if name == "real-0" else 1, compare_memory=name == "real-1" and number % 2 == 1)
    regrow = [
        {"bytes": 16384, "on": on, "chance": 0.4, "times": 1, "every_ms": 100} for on in ("ACK_IN_FLIGHT", "PAUSE")
    ]
    group = dict(count=2, model="a1", initial_bytes=65536, state_bytes=65536, can_regrow=True)
    devices = [dict(group, behaviour={"load_ms": 100, "regrow": regrow})] * (name == "real-2")
    return {"memory_bytes": 128 * MIB, "backend": "qemu", "qemu": qemu, "devices": devices}


def follow_history(site: Site) -> None:
    """Gives real copies a state, by which faults aim and settling is seen."""
    states = {}
    with open(f"{TOP}/history.jsonl") as file:
        while site.open:
            for line in file.readlines():
                with contextlib.suppress(ValueError):
                    if (e := json.loads(by_machine(line)))["ev"] in ("run", "stop"):
                        states[e["vm"], e["host"]] = "running" if e["ev"] == "run" else "paused"
                    elif e["ev"] == "attempt" and (e["phase"], e.get("role")) == ("setup", "destination"):
                        states[e["vm"], e["host"]] = "incoming"
            for copy in site.find():
                if copy["vm"] in NAMES:
                    copy["state"] = states.get((copy["vm"], copy["host"]), "")
            time.sleep(0.02)


@contextlib.contextmanager
def connection(site: Site, name: str) -> Iterator[Callable[[str], None]]:
    with socket.create_connection((address(name), 7), 0.5) as guest:
        guest.settimeout(3)
        lines, number = guest.makefile(), next(VALUES)

        def ask(request: str) -> None:
            event = {"t0": now(), "vm": name, "request": request, "connection": number, "answer": ""}
            try:
                guest.sendall(request.encode() + b"\n")
                if not (answer := lines.readline().strip()):
                    raise ConnectionResetError
                event["answer"] = answer
            except OSError as error:
                event["error"] = type(error).__name__
                raise
            finally:
                site.note("real", **event)

        yield ask


def client(site: Site, rng: Random, name: str) -> None:
    while site.open:
        with contextlib.suppress(OSError), connection(site, name) as ask:
            while site.open:
                slot = rng.randrange(SLOTS)
                for request in ["stat", f"read {slot}", f"write {slot} {next(VALUES)}"] + ["audit"] * (
                    rng.random() < 0.02
                ):
                    ask(request)
                time.sleep(rng.uniform(0, 0.08))
        time.sleep(0.2)


def read_everything(site: Site) -> None:
    for name in NAMES:
        ok, give_up = False, now() + 40
        while not ok and site.find(vm=name) and now() < give_up:
            time.sleep(0.1)
            with contextlib.suppress(OSError), connection(site, name) as ask:
                for request in ["stat", "audit", *(f"read {slot}" for slot in range(SLOTS))]:
                    ask(request)
                ok = True
        if site.find(vm=name):
            site.note("probe", vm=name, ok=ok)
            if not ok:
                sh(f"cp {TOP}/{site.find(vm=name)[0]['host']}/run/{name}/console.log {site.out}/{name}.console || true")
