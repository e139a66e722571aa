"""Guests' clients, and observers of the VMs' processes, which take nothing on Baton's word."""

import contextlib
import itertools
import json
import os
import socket
import struct
import time
from collections.abc import Sequence
from pathlib import Path
from random import Random
from time import monotonic as now

from . import Item
from .site import TOP, Site

NAMES = [f"vm-{i}" for i in range(12)]
MIB, PAGE, SLOTS = 1 << 20, 4096, 3
VALUES = itertools.count(1)


LARGE = {"vm-4": "large", "vm-5": "phased", "vm-7": "phased", "vm-8": "busy", "vm-9": "large-regrowing"}


def id_of(spec: Item) -> int:
    if "qemu" in spec:
        return int(spec["qemu"]["command_line"].rpartition("=")[2])
    return (int(spec.get("memory_bytes", MIB)) - MIB) // PAGE % 4096


def is_simulated(name: str) -> bool:
    return name.startswith("vm-")


HOT = ["vm-10", "vm-11"]  # They get most of the guests' traffic, and are migrated back to back.
STIFF = ["vm-20", "vm-21", "vm-22"]  # Their devices take too long to stop for any usual budget.


def kind_of(name: str) -> str:
    if name in STIFF:
        return "stiff"
    if name.startswith("real") or name in LARGE:
        return LARGE.get(name, "real")
    return {"vm-0": "livelocked", "vm-1": "slow", "vm-2": "slow", "vm-3": "many"}.get(name) or ["still", "regrowing"][
        int(name[3:]) % 3 == 0
    ]


def spec_of(name: str, number: int) -> Item:
    """The size of its memory tells a VM from others that had its name. Devices come to 256 KiB."""
    kind = kind_of(name)
    count = 8 if kind == "many" else 2
    size = 128 * 1024 // count
    group: Item = {
        "count": count,
        "model": "a1",
        "initial_bytes": size,
        "state_bytes": size,
        "stop_ms": 800 if kind == "stiff" else 15,
        "resume_ms": 15,
    }
    regrow = {
        "regrowing": [
            {"bytes": 16384, "on": on, "chance": 0.5, "times": 1, "every_ms": 100} for on in ("ACK_IN_FLIGHT", "PAUSE")
        ],
        "livelocked": [{"bytes": 16384, "on": "TIMER", "chance": 1, "every_ms": 100, "device_driven": True}],
    }.get(kind.removeprefix("large-"), [])
    group.update(can_regrow=bool(regrow))
    group.update(behaviour={"load_ms": {"slow": 1500, "livelocked": 900}.get(kind, 100), "regrow": regrow})
    guest = {
        "large": {"dirty_bytes_per_s": 4e6, "hot_fraction": 0.5},
        "large-regrowing": {"dirty_bytes_per_s": 2e6, "hot_fraction": 0.2},
        "busy": {"dirty_bytes_per_s": 70e6, "hot_fraction": 0.6},
        "phased": {"dirty_bytes_per_s": 80e6, "hot_fraction": 0.8, "period_ms": 2500, "busy_share": 0.3},
    }.get(kind, {})
    if guest:
        group["behaviour"].update(dirty_bytes_per_s=1e5)
    if kind == "large-regrowing":
        regrow.append({"bytes": 16384, "on": "TIMER", "chance": 1, "every_ms": 1500, "jitter_ms": 700})
    if "regrowing" in kind:
        group["behaviour"]["shrink"] = [
            {"bytes": 8192, "initial": each, "every_ms": 40, "times": 6} for each in (True, False)
        ]
    size = MIB + number * PAGE + 32 * MIB * bool(guest)
    return {"memory_bytes": size, "devices": [group], "behaviour": {"seed": number, "packed": number % 4 == 0, **guest}}


def watch_processes(site: Site) -> None:
    ignored: set[int] = set()
    last_look = now()
    while site.open:
        look, alive = now(), set()
        for pid in {int(entry) for entry in os.listdir("/proc") if entry.isdigit()} - ignored:
            with contextlib.suppress(OSError, ValueError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if words[0].endswith(("baton-device", "baton-disk", "etcd", "baton-beat")):
                    ignored.add(pid)
                elif words[0].endswith(("baton-vm", "baton-qemu")) and pid in site.copies:
                    alive.add(pid)
                elif (
                    words[0].endswith(("baton-vm", "baton-qemu"))
                    and (host := site.node_of(pid))
                    and os.getpgid(pid) == pid
                ):
                    alive.add(pid)
                    site.copies[pid] = {"pid": pid, "host": host, "vm": words[words.index("--vm") + 1]}
                    site.note("born", t0=last_look, **site.copies[pid])
        for pid in set(site.copies) - alive:
            site.note("gone", t0=last_look, pid=site.copies.pop(pid)["pid"])
        last_look = look
        time.sleep(0.025)


def ask(copy: Item, request: str, patience: float) -> Item:
    """Sends one line to that very process. The answer is None if nothing was sent, and "" if it is unknown."""
    event = {"t0": now(), "pid": copy["pid"], "answer": None}
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as guest:
        guest.settimeout(patience)
        guest.connect(f"{TOP}/{copy['host']}/run/{copy['vm']}/guest.sock")
        if struct.unpack("3i", guest.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0] == copy["pid"]:
            event["answer"] = ""
            guest.sendall(request.encode() + b"\n")
            event["answer"] = guest.recv(4096).decode().strip()
    return {**event, "t1": now()}


def watch_guests(site: Site, host: str) -> None:
    while site.open:
        for copy in [copy for copy in site.find(host=host) if is_simulated(copy["vm"])]:
            if copy.get("state") == "running" and len(site.find(vm=copy["vm"])) == 1 and now() < copy["asked"] + 0.4:
                continue
            event = ask(copy, "stat", 0.15)
            if (answer := event.pop("answer") or "").startswith("ok"):
                facts = json.loads(answer[3:])
                copy.update(
                    asked=now(), state=facts["state"], id=max(0, facts["state_bytes"] // PAGE - 256 - 64) % 4096
                )
                site.note("stat", **event, state=copy["state"], id=copy["id"], throttle=facts["throttle_percent"])
        time.sleep(0.04)


def use(site: Site, copy: Item, request: str, patience: float = 1.0) -> bool:
    event = ask(copy, request, patience)
    if event["answer"] is not None:
        site.note("guest", **event, id=copy["id"], request=request)
    return (event["answer"] or "").startswith("ok")


def client(site: Site, rng: Random) -> None:
    """Calls any process of any VM, whether or not that should be running."""
    while site.open:
        time.sleep(rng.uniform(0, 0.15))
        copies = [copy for copy in site.find() if copy.get("id") and is_simulated(copy["vm"])]
        moving = [copy for copy in copies if len(site.find(vm=copy["vm"])) > 1]
        if copies:
            hot = [copy for copy in copies if copy["vm"] in HOT] or copies
            copy = rng.choice(rng.choices([copies, moving or copies, hot], [2, 2, 6])[0])
            slot = rng.choices(range(SLOTS), [8, 1, 1])[0]
            if use(site, copy, f"read {slot}"):
                use(site, copy, rng.choice([f"write {slot} {next(VALUES)}", "audit"]))


def write_to_each(site: Site, hosts: Sequence[str], after: float) -> None:
    """With no read before it, which would queue behind any write that waits."""
    time.sleep(after)
    for copy in site.find(state="running"):
        if copy["host"] in hosts and copy.get("id") and is_simulated(copy["vm"]):
            site.spawn(use, site, copy, f"write 0 {next(VALUES)}", 0.5)


def read_everything(site: Site) -> None:
    for copy in [copy for copy in site.find(state="running") if is_simulated(copy["vm"])]:
        for slot in range(SLOTS):
            use(site, copy, f"read {slot}", 3)
        site.note("probe", vm=copy["vm"], ok=use(site, copy, f"write 0 {next(VALUES)}", 10))
