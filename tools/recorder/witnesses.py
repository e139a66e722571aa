"""More onlookers: bytes on the wire, files of claims, filtered lists beside whole ones, and a chain of tokens."""

import contextlib
import os
import time
from random import Random
from time import monotonic as now

from . import Item
from .api import Api
from .guests import HOT
from .site import CONTROLLERS, HOSTS, RACK, STORAGE, Site

VM_STATES = "STARTING RUNNING MIGRATING IN_DOUBT UNKNOWN DELETING FAILED STOPPED MISSING PAUSED".split()


def count_bytes(site: Site) -> None:
    """What each host has sent, by the kernel's counter at the far end of its link."""
    while site.open:
        began = now()
        with open("/proc/net/dev") as file:
            rows = [line.replace(":", " ").split() for line in file]
        site.note("bytes", t0=began, sent={row[0]: int(row[1]) for row in rows if row[0] in HOSTS})
        time.sleep(0.2)


def count_claims(site: Site) -> None:
    while site.open:
        for vm in HOT:
            with contextlib.suppress(OSError):
                names = os.listdir(folder := f"{STORAGE}/vms/{vm}")
                floor = os.stat(f"{folder}/floor").st_size if "floor" in names else 0
                numbers = sorted(int(name) for name in names if name.isdigit())
                site.note(
                    "claims", vm=vm, floor=floor, files=len(names), claims=len(numbers), newest=max(numbers, default=0)
                )
        time.sleep(0.5)


def compare_filters(api: Api, rng: Random) -> None:
    """A filtered list, between two whole ones from the same controller."""
    while api.site.open:
        time.sleep(0.25)
        controller, host = rng.choice(CONTROLLERS), rng.choice(HOSTS)
        drain = rng.choice(api.look("drains") or [{"name": "none"}])["name"]
        seen = [vm["state"] for vm in api.look("vms")] or VM_STATES
        choices: list[tuple[str, Item]] = [
            ("vms", {"states": [rng.choice(sorted(set(seen))), rng.choice(VM_STATES)]}),
            ("vms", {"states": [s for s in VM_STATES if s != "RUNNING"]}),
            ("vms", {"host": host}),
            ("vms", {"only_down": True}),
            ("hosts", {"only_cordoned": True}),
            ("hosts", {"states": [rng.choice(["UP", "UNREACHABLE", "FENCED"])]}),
            ("hosts", {"selector": {"racks": [RACK[host]], "labels": {"wave": "a"}}}),
            ("hosts", {"cordon": drain}),
            ("drains", {"states": rng.sample(["RUNNING", "PAUSED", "FINISHED", "INCOMPLETE", "CANCELLED"], 2)}),
            ("migrations", {"filter": {"host": host}}),
            ("migrations", {"filter": {"drain": drain}}),
            ("migrations", {"filter": {"states": rng.sample(["QUEUED", "RUNNING", "CLEANING_UP", "FAILED"], 2)}}),
        ]
        kind, wanted = rng.choice(choices)
        page: Item = {"page": {"size": 15 if kind in ("migrations", "drains") else 99, "reverse": True}}
        whole: Item = {}
        began = now()
        method = f"List{kind.title()}"
        calls = [api.call(controller, method, each | page, 0.7, ev="unjudged") for each in (whole, wanted, whole)]
        if all("reply" in call for call in calls):
            lists = [call["reply"].get(kind, []) for call in calls]
            api.site.note("filtered", t0=began, kind=kind, wanted=wanted, by=controller, lists=lists)


def follow_tokens(api: Api, rng: Random) -> None:
    """Recent reads of every kind on any controller, each with the token of the last. It goes on through restores."""
    token, chain = "", 0
    while api.site.open:
        kind = rng.choice(["vms", "vms", "migrations", "hosts", "drains"])
        quoted = bool(token) and rng.random() < 0.85
        metadata = {"baton-max-age-ms": str(rng.choice([0, 500, 2000, 4000, 4000]))} | (
            {"baton-after": token} if quoted else {}
        )
        request = {"page": {"size": 8 if kind in ("migrations", "drains") else 99, "reverse": True}}
        more = dict(metadata=metadata, kind=kind, chain=chain if quoted or not token else None)
        event = api.call(rng.choice(CONTROLLERS), f"List{kind.title()}", request, 0.3, "viewer-eve", "chained", **more)
        if event["status"] == "OK" and more["chain"] is not None:
            token = event["token"]
        elif event["status"] == "OUT_OF_RANGE":
            token, chain = "", chain + 1
        time.sleep(0.06)
