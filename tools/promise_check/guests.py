"""The VMs, their clients, and observers of their processes."""
import contextlib
import itertools
import json
import os
import socket
import struct
import time
from pathlib import Path
from time import monotonic as now

from .machines import TOP

NAMES = [f"vm-{i}" for i in range(14)]
MIB, PAGE, SLOTS = 1 << 20, 4096, 8
DEVICES = {"count": 2, "model": "a1", "initial_bytes": 65536, "state_bytes": 65536, "stop_ms": 30, "resume_ms": 30}
KINDS = {  # A VM's kind follows from its name. Only a client's writes change the state of a still one.
    "still": {"behaviour": {"load_ms": 100}},
    "slow": {"state_bytes": 61440, "final_bytes": 4096, "behaviour": {"load_ms": 1500}},
    "regrowing": {
        "can_regrow": True,
        "behaviour": {
            "load_ms": 50,
            "regrow": [
                {"bytes": 16384, "on": on, "chance": 0.5, "times": 2, "every_ms": 100}
                for on in ("ACK_IN_FLIGHT", "PAUSE")
            ],
        },
    },
    "livelocked": {
        "can_regrow": True,
        "behaviour": {
            "load_ms": 900,
            "regrow": [{"bytes": 16384, "on": "TIMER", "chance": 1, "every_ms": 100, "device_driven": True}],
        },
    },
}
KIND = {name: list(KINDS)[3 if i == 0 else i % 3] for i, name in enumerate(NAMES)}


def watch_processes(site):
    """Records the birth and the end of every VM's process, whatever Baton says."""
    ignored, last_look = set(), now()
    while site.open:
        look, alive = now(), set()
        for pid in {int(entry) for entry in os.listdir("/proc") if entry.isdigit()} - ignored:
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if words[0].endswith("baton-device"):
                    ignored.add(pid)
                elif words[0].endswith("baton-vm") and (host := site.node_of(pid)):
                    # Only a VM leads a process group. What it starts has its command line for a moment.
                    if os.getpgid(pid) != pid:
                        continue
                    alive.add(pid)
                    if pid not in site.copies:
                        site.copies[pid] = {"pid": pid, "host": host, "vm": words[words.index("--vm") + 1]}
                        site.note("born", t0=last_look, **site.copies[pid])
        for pid in set(site.copies) - alive:
            site.note("gone", t0=last_look, pid=site.copies.pop(pid)["pid"])
        last_look = look
        time.sleep(0.015)


def ask(copy, request, patience):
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


def watch_guests(site, host):
    """Asks each of a host's VM processes whether it runs. Its size tells it from other VMs that had the name."""
    while site.open:
        for copy in site.find(host=host):
            event = ask(copy, "stat", 0.15)
            if answer := event.pop("answer"):
                facts = json.loads(answer[3:])
                copy.update(state=facts["state"], id=max(0, facts["state_bytes"] % MIB // PAGE - 64))
                site.note("stat", **event, state=copy["state"], id=copy["id"], throttle=facts["throttle_percent"])
        time.sleep(0.03)


def use_guest(site, name, writes):
    """Calls whichever process of the VM will listen. The writer reads each slot before it overwrites it."""
    rng, values = site.random(f"{name} {writes}"), itertools.count(1)
    while site.open:
        slot, value = rng.randrange(SLOTS), next(values)
        audits = ["audit"] * 12 if KIND[name] == "still" and value % 4 == 0 else []
        for request in [f"read {slot}"] + writes * [f"write {slot} {value}", *audits]:
            time.sleep(rng.uniform(0, 0.15 if writes else 0.3))
            copies = [copy for copy in site.find(vm=name) if copy.get("id")]
            if not copies:
                break
            copy = rng.choice(copies)
            event = ask(copy, request, 1.5)
            if event["answer"] is not None:
                site.note("guest", **event, id=copy["id"], request=request)
            if not (event["answer"] or "").startswith("ok"):
                break
