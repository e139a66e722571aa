"""A client that records every try of every call, and the readers: snapshots, pages, cursors and watches."""

import functools
import itertools
import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from time import monotonic as now
from typing import Any

import grpc
from google.protobuf import json_format  # type: ignore[import]
from workload.messages import class_of, pb

from . import Item
from .guests import NAMES, id_of
from .record import UNKNOWN
from .site import CONTROLLERS, HOSTS, IP, TOP, Site

METHODS = pb.DESCRIPTOR.services_by_name["Baton"].methods_by_name
LEFT_OUT = {"timeline", "progress", "bottleneck", "devices", "behaviour", "features", "lacks", "commit"}
LEFT_OUT |= {"peer_address", "device_models", "backends", "version", "now", "methods"}


def plain_value(field: Any, value: Any) -> Any:
    if field.enum_type:
        return field.enum_type.values_by_number[value].name
    return plain(value) if field.message_type else value


def plain(message: Any) -> Item:
    """A message as a dictionary. Fields with their default value are absent, but for a state."""
    result: Item = {}
    if state := message.DESCRIPTOR.fields_by_name.get("state"):
        result["state"] = state.enum_type.values_by_number[0].name
    for field, value in message.ListFields():
        one = functools.partial(plain_value, field)
        if field.name in LEFT_OUT:
            continue
        if field.message_type and field.message_type.GetOptions().map_entry:
            result[field.name] = dict(sorted(value.items()))
        else:
            result[field.name] = [one(each) for each in value] if field.label == field.LABEL_REPEATED else one(value)
    if spec := result.pop("spec", None):
        result.update(spec if "name" in spec else {"id": id_of(spec)})
    return result


def dial(address: str, who: str) -> Any:
    files = [Path(f"{TOP}/pki/{who}/{name}").read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
    options = {"ssl_target_name_override": "baton-controller", "enable_http_proxy": 0, "use_local_subchannel_pool": 1}
    arguments = [(f"grpc.{key}", value) for key, value in options.items()]
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), arguments)


class Api:
    def __init__(self, site: Site) -> None:
        self.site, self.keys = site, itertools.count()
        self.seen: dict[str, list[Item]] = {}
        self.channels: dict[tuple[str, str], Any] = {}

    def stub(self, controller: str, who: str, method: str) -> Any:
        if not (channel := self.channels.get((controller, who))):
            channel = self.channels[controller, who] = dial(f"{IP[controller]}:7400", who)
        asks, answers = class_of(METHODS[method].input_type), class_of(METHODS[method].output_type)
        kind = channel.unary_stream if method.startswith("Watch") else channel.unary_unary
        send = kind(f"/baton.v1.Baton/{method}", asks.SerializeToString, answers.FromString)
        send = send if method.startswith("Watch") else send.with_call
        return lambda request, patience, **more: send(json_format.ParseDict(request, asks()), timeout=patience, **more)

    def failure(self, error: Any, controller: str, who: str) -> Item:
        if "failed to connect" in error.details():  # Calls on such a channel end at once.
            self.channels.pop((controller, who), None)
        overloaded = error.code().name == "RESOURCE_EXHAUSTED" and "too many" in error.details()
        facts = {"status": "OVERLOADED" if overloaded else error.code().name, "said": error.details(), "t1": now()}
        pending = dict(error.trailing_metadata() or ()).get("baton-pending")
        return facts if pending is None else {**facts, "pending": pending}

    def call(
        self,
        controller: str,
        method: str,
        request: Item,
        patience: float = 1.5,
        who: str = "operator-ann",
        ev: str = "call",
        **more: Any,
    ) -> Item:
        event = {"t0": now(), "controller": controller, "who": who, "method": method, "request": request, **more}
        if controller in self.site.old:
            event["old_release"] = True
        try:
            metadata = list(more.get("metadata", {}).items())
            message, call = self.stub(controller, who, method)(request, patience, metadata=metadata)
            event.update(t1=now(), status="OK", reply=plain(message))
            event["token"] = dict(call.trailing_metadata()).get("baton-token", "")
        except grpc.RpcError as error:
            event.update(self.failure(error, controller, who))
        if ev != "unjudged":
            self.site.note(ev, **event)
        return event

    def read(self, rng: Random, method: str, tries: int = 4, **request: Any) -> Item:
        for _ in range(tries):
            event = self.call(rng.choice(CONTROLLERS), method, request, 0.7)
            if event["status"] not in UNKNOWN:
                return event
            time.sleep(0.1)
        return event

    def prepare(self, rng: Random, who: str, method: str, **request: Any) -> Item | None:
        """Decides on a change: gives it its key, and the etag of this moment. Nothing, if none can be read."""
        request["idempotency_key"], decided = f"key-{next(self.keys)}", None
        if "etag" in METHODS[method].input_type.fields_by_name and "etag" not in request:
            about_vm = method in ("StartMigration", "DeleteVm", "RestartVm", "SetVmPolicy", "StopVm", "StartVm")
            about_vm |= method == "SetVmSpec"
            name = request.get("vm") or request.get("name")
            event = self.read(rng, "GetVm", name=name) if about_vm else self.read(rng, "GetCluster")
            if not event.get("reply", {}).get("etag"):
                return None
            request["etag"] = event["reply"]["etag"]
            decided = {key: event[key] for key in ("t0", "t1")}
            decided.update({key: event["reply"].get(key) for key in ("id", "epoch", "host")})
        return {"who": who, "method": method, "request": request, "decided": decided}

    def send(self, rng: Random, change: Item | None, tries: int = 12) -> Item:
        """Repeats it until it is answered. Some tries hang up at once, and some race on two controllers."""
        if not change:
            return {"status": "UNKNOWN"}
        for _ in range(tries):
            if rng.random() < 0.2:
                self.site.spawn(functools.partial(self.call, rng.choice(CONTROLLERS), patience=20, **change))
            patience = 6 if "Fence" in change["method"] else rng.choice([0.004, 1, 1, 2, 2, 2])
            event = self.call(rng.choice(CONTROLLERS), patience=patience, **change)
            if event["status"] not in UNKNOWN:
                return event
            time.sleep(0.15)
        return {"status": "UNKNOWN"}

    def change(self, rng: Random, who: str, method: str, **request: Any) -> Item:
        return self.send(rng, self.prepare(rng, who, method, **request))

    def look(self, kind: str) -> list[Item]:
        """The latest snapshot, which may be old."""
        return self.seen.get(kind, [])

    def snapshot(self, controller: str, kind: str, size: int = 1000) -> list[Item] | None:
        page: Item = {"size": size, "reverse": True}
        request = page if kind == "rollouts" else {"page": page}
        event = self.call(controller, f"List{kind.title()}", request, 1, snapshot=True)
        if event["status"] == "OK":
            self.seen[kind] = event["reply"].get(kind, [])
            return self.seen[kind]
        return None

    def take_snapshots(self, controller: str) -> None:
        going: set[str] = set()
        while self.site.open:
            for kind, size in [("vms", 99), ("migrations", 12), ("hosts", 99), ("drains", 10), ("rollouts", 9)]:
                self.snapshot(controller, kind, size)
                time.sleep(0.08)
            # A busy VM's migrations push the others out of the newest.
            wanted = {"filter": {"states": ["QUEUED", "RUNNING", "CLEANING_UP"]}}
            if "reply" in (event := self.call(controller, "ListMigrations", wanted, 1)):
                self.seen["going"] = event["reply"].get("migrations", [])
                before, going = going, {m["name"] for m in self.seen["going"]}
                for name in before - going:
                    self.call(controller, "GetMigration", {"name": name}, 1)
            for rollout in self.look("rollouts")[:1]:
                self.call(controller, "GetRollout", {"name": rollout["name"]}, 1)

    def whole(
        self, rng: Random, method: str, field: str, size: int, reverse: bool = False, **request: Any
    ) -> list[Item] | None:
        """Goes through a list, asking any controller for each page."""
        began, items, token = now(), [], ""
        while True:
            page = {"size": size, "token": token, "reverse": reverse}
            words = page if method in ("ListAudit", "ListRollouts") else {**request, "page": page}
            event = self.read(rng, method, 8, **words)
            if event["status"] != "OK":
                return None
            items += event["reply"].get(field, [])
            if not (token := event["reply"].get("next_page_token")):
                self.site.note("listing", t0=began, kind=field, reverse=reverse, request=request, items=items)
                return items
            time.sleep(0.02)

    def turn_pages(self, rng: Random) -> None:
        while self.site.open:
            time.sleep(1)
            kind = rng.choice(["vms", "hosts", "migrations", "drains", "rollouts", "events", "audit"])
            size = rng.randint(1, 5) if kind in ("vms", "hosts", "rollouts") else rng.randint(7, 30)
            self.whole(rng, f"List{kind.title()}", kind.replace("audit", "entries"), size, rng.random() < 0.5)

    def stream(self, rng: Random, method: str, request: Item, each: Callable[..., object]) -> str:
        controller, began, number = rng.choice(CONTROLLERS), now(), next(self.keys)
        end = {"status": "OK"}
        try:
            for message in self.stub(controller, "viewer-eve", method)(request, rng.choice([0.5, 2, 6, 15])):
                each(plain(message), number)
        except grpc.RpcError as error:
            end = self.failure(error, controller, "viewer-eve")
        self.site.note("stream", t0=began, number=number, method=method, request=request, controller=controller, **end)
        time.sleep(0.1)
        return end["status"]

    def follow_events(self, rng: Random, name: int) -> None:
        """From one cursor to the next, by watches and by lists, on any controller."""
        filters = [{"only_failures": True}, {"host": rng.choice(HOSTS)}, {"kinds": ["DRAIN", "VM_RESTARTED"]}]
        wanted, cursor = rng.choice(filters) if name else {}, ""
        self.site.note("follower", follower=name, filter=wanted)

        def take(event: Item, _: Any = None) -> None:
            nonlocal cursor
            cursor = event["cursor"]
            self.site.note("event", follower=name, event=event)

        while self.site.open:
            if rng.random() < 0.5:
                status = self.stream(rng, "WatchEvents", {"filter": wanted, "after": cursor}, take)
            else:
                page = self.read(
                    rng, "ListEvents", filter=wanted, page={"token": cursor, "size": rng.choice([1, 3, 99])}
                )
                if (status := page["status"]) == "OK":
                    for event in page["reply"].get("events", []):
                        take(event)
                    cursor = page["reply"].get("next_page_token") or page["reply"]["cursor"]
            if status == "OUT_OF_RANGE":
                return self.site.note("cursor_refused", follower=name)

    def follow_migrations(self, rng: Random) -> None:
        while self.site.open:
            wanted = rng.choice([{"host": rng.choice(HOSTS)}, {"vm": rng.choice(NAMES)}])
            fields = ("name", "state", "attempts", "percent_done")
            brief = lambda item: {field: item.get(field, 0) for field in fields}  # noqa: E731
            self.stream(rng, "WatchMigrations", wanted, lambda m, n: self.site.note("watched", number=n, **brief(m)))
