"""Operators who tell only the truth, but whose calls come late and twice; and callers who have no right to call."""
import itertools
import re
import threading
import time
from pathlib import Path
from time import monotonic as now

import grpc
from google.protobuf import json_format

from workload.messages import pb

from .guests import DEVICES, KIND, KINDS, MIB, NAMES, PAGE
from .machines import CONTROLLERS, HOSTS, IP, TOP

UNKNOWN = ("UNAVAILABLE", "DEADLINE_EXCEEDED")
METHODS = pb.DESCRIPTOR.services_by_name["Baton"].methods_by_name
HARMFUL = ("DeleteVm", "FenceHost", "RemoveHost", "RecoverVms", "AdoptVm", "EndUnrecordedVm")


def brief(item):
    """Leaves out what no rule reads, and gives a VM the id that its size encodes."""
    spec = item.pop("spec", {})
    item.update({"id": int(spec["memory_bytes"]) % MIB // PAGE} if "memory_bytes" in spec else {})
    item["name"] = item.get("name") or spec.get("name")
    return {key: value for key, value in item.items() if key not in ("tally", "link", "limits", "bottleneck")}


def dial(controller, identity):
    files = [Path(f"{TOP}/pki/{identity or 'operator-all'}/{name}").read_bytes() for name in ("tls.key", "tls.crt")]
    credentials = grpc.ssl_channel_credentials(
        Path(f"{TOP}/pki/operator-all/ca.crt").read_bytes(), *files * bool(identity)
    )
    options = [
        ("grpc.ssl_target_name_override", "baton-controller"),
        ("grpc.enable_http_proxy", 0),
        ("grpc.use_local_subchannel_pool", 1),
    ]
    return grpc.secure_channel(f"{IP[controller]}:7400", credentials, options)


def send(channel, method, request, patience):
    asks, answers = (getattr(pb, kind.name) for kind in (METHODS[method].input_type, METHODS[method].output_type))
    stub = channel.unary_unary(f"/baton.v1.Baton/{method}", asks.SerializeToString, answers.FromString)
    return stub(json_format.ParseDict(request, asks()), timeout=patience)


def intrude(site):
    """Asks for a change with no certificate, or with one that is not an operator's."""
    rng = site.random("intruder")
    while site.open:
        identity = rng.choice(
            [None, "viewer-all", "store-client-all", f"host-{HOSTS[0]}", f"controller-{CONTROLLERS[0]}"]
        )
        with dial(rng.choice(CONTROLLERS), identity) as channel:
            try:
                send(channel, "CordonHosts", {"selector": {"hosts": [rng.choice(HOSTS)]}, "reason": "intrusion"}, 1)
                site.note("intrusion", identity=identity, status="OK")
            except grpc.RpcError as error:
                site.note("intrusion", identity=identity, status=error.code().name)
        time.sleep(1)


class Operator:
    def __init__(self, site):
        self.site, self.keys, self.ids, self.seen = site, itertools.count(), itertools.count(1), {}
        self.sent = []  # Every change that was asked for, whatever came of it.
        self.etags = {}
        self.deleted, self.generations = set(), {"0"}
        self.judging = threading.Lock()  # Operators do not act on what /proc shows while another makes that untrue.
        self.channels = {controller: dial(controller, "operator-all") for controller in CONTROLLERS}

    def call(self, controller, method, request, patience=1.5):
        event = {"t0": now(), "controller": controller, "method": method, "request": request, "status": "OK"}
        try:
            message = send(self.channels[controller], method, request, patience)
            event["t1"] = now()
            reply = json_format.MessageToDict(message, True, True)
            items = method.startswith("List") and next(value for value in reply.values() if isinstance(value, list))
            event["reply"] = [brief(item) for item in items] if method.startswith("List") else brief(reply)
        except grpc.RpcError as error:
            event.update(t1=now(), status=error.code().name, said=error.details())
            if "failed to connect" in event["said"]:  # Calls on such a channel end at once, and drive no handshake.
                self.channels[controller] = dial(controller, "operator-all")
        self.site.note("call", **event)
        return event

    def change(self, rng, method, tries=8, **request):
        """Repeats a change with its key until it is answered. Copies wait at controllers that are held up."""
        request.setdefault("idempotency_key", f"key-{next(self.keys)}")
        if "etag" in METHODS[method].input_type.fields_by_name and "etag" not in request:
            request["etag"] = self.read_etag(rng, request["vm"] if method == "StartMigration" else "")
        for held_up in sorted(set(self.site.held_up) & set(CONTROLLERS)):
            self.site.spawn(self.call, held_up, method, request, 20)
        for _ in range(tries):
            patience = 6 if method == "FenceHost" else rng.choice([0.01, 1, 2, 2, 2])
            if (status := self.call(rng.choice(CONTROLLERS), method, request, patience)["status"]) not in UNKNOWN:
                break
            time.sleep(0.2)
        self.sent.append((method, request))
        return status

    def read_etag(self, rng, vm):
        """That VM's, or else the cluster's. If none comes, the last that did: a wrong store must still be sent changes."""
        event = self.call(rng.choice(CONTROLLERS), "GetVm" if vm else "GetCluster", {"name": vm}, 0.5)
        if event["status"] == "OK" and event["reply"]["etag"]:
            self.etags[vm] = event["reply"]["etag"]
        return self.etags.get(vm, "none")

    def repeat_late(self, rng):
        """Any earlier call arrives once more, however the store has fared. Those that can do harm are preferred."""
        harmful = [each for each in self.sent if each[0] in HARMFUL]
        self.site.spawn(
            self.call, rng.choice(CONTROLLERS), *rng.choice(rng.choice([self.sent, harmful or self.sent])), 10
        )

    def look(self, method, since=0):
        """The newest answer to a watcher's call that began after `since`, or None if none comes soon."""
        for _ in range(60):
            if (event := self.seen.get(method)) and event["t0"] > since:
                return event["reply"]
            time.sleep(0.05)

    def watch(self, controller):
        newest = {"page": {"size": 16, "reverse": True}}
        while self.site.open:
            for method, request in [
                ("ListVms", {}),
                ("ListMigrations", newest),
                ("ListHosts", {}),
                ("ListDrains", newest),
                ("GetCluster", {}),
            ]:
                if (event := self.call(controller, method, request))["status"] == "OK":
                    self.seen[method] = event
                    self.generations.update([event["reply"]["restore"]] if method == "GetCluster" else [])
                    if method == "GetCluster" and event["reply"]["etag"]:
                        self.etags[""] = event["reply"]["etag"]
                time.sleep(0.08)

    def create(self, rng):
        """Takes any name that is not listed."""
        listed = self.look("ListVms", now())
        free = sorted(set(NAMES) - {vm["name"] for vm in listed or []})
        if listed is not None and free and (id := next(self.ids)) < 190:
            name = rng.choice(free)
            spec = {
                "memory_bytes": MIB + id * PAGE,
                "devices": [{**DEVICES, **KINDS[KIND[name]]}],
                "behaviour": {"seed": id, "hot_fraction": 0.1, "dirty_bytes_per_s": 1e5 * (KIND[name] != "still")},
            }
            self.site.note("vm", id=id, vm=name, kind=KIND[name])
            self.change(rng, "CreateVm", 40, name=name, spec=spec)

    def delete(self, rng, vm):
        self.site.note("deleting", id=vm["id"], etag=vm["etag"])
        if self.change(rng, "DeleteVm", name=vm["name"], etag=vm["etag"]) == "OK":
            self.deleted.add(vm["id"])

    def cancel_and_delete(self, rng, vm):
        if vm["migration"]:
            self.change(rng, "CancelMigration", name=vm["migration"])
        self.delete(rng, vm)

    def work(self, rng):
        while now() < self.site.storm_ends:
            time.sleep(rng.uniform(0, 0.6))
            name, host, what = rng.choice(NAMES), rng.choice(HOSTS), rng.randrange(100)
            recent = rng.choice((self.look("ListMigrations") or [{"name": "none"}])[:5])["name"]
            settings = {"deadline_ms": rng.choice([1000, 2000, 4000, 10000])}
            if what < 50:
                self.change(rng, "StartMigration", vm=name, destination=rng.choice(["", host]), settings=settings)
            elif what < 56:
                self.change(rng, "CancelMigration", name=recent)
            elif what < 61:
                self.change(rng, "UpdateMigration", name=recent, settings={"pause_budget_ms": rng.choice([90, 300])})
            elif what < 65:
                self.change(rng, "StartDrain", selector={"hosts": [host]}, settings=settings)
            elif what < 74:
                cordoned = [each["name"] for each in self.look("ListHosts") or [] if each["cordoned"]]
                self.change(rng, "UndrainHosts", selector={"hosts": [rng.choice(cordoned or HOSTS)]})
            elif what < 81:
                self.create(rng)
            elif what < 85:
                for vm in self.look("ListVms") or []:
                    if vm["name"] == name and vm["state"] != "UNRECORDED":
                        self.delete(rng, vm)
            else:
                self.repeat_late(rng)

    def follow_runbook(self):
        """Settles what a restore leaves open, as docs/runbook.md says, having checked each word against /proc."""
        rng = self.site.random("runbook")
        while self.site.open:
            time.sleep(1)
            for drain in self.look("ListDrains") or []:
                if drain["state"] == "PAUSED":
                    self.change(rng, rng.choice(["ResumeDrain", "CancelDrain"]), name=drain["name"])
            for host in self.look("ListHosts", now()) or []:
                if host["state"] == "FENCED" and host["refused_agent"]:  # The fence is the backup's, and was true.
                    self.change(rng, "FenceHost", name=host["name"], run=host["run"], etag=host["etag"])
            with self.judging:
                hosts, vms = self.look("ListHosts", now()), self.look("ListVms", now())
                up = {host["name"] for host in hosts or [] if host["state"] == "UP"}
                for vm in rng.sample(vms or [], len(vms or [])):
                    if self.settle(rng, vm, vms, up | self.site.off >= set(HOSTS)):
                        break

    def settle(self, rng, vm, vms, no_host_is_away):
        name, id, advice = vm["name"], vm.get("id"), vm["waiting_for"]
        copies, copy_named = self.site.find(vm=name), {"name": name, "host": vm["host"], "etag": vm["etag"]}
        others = [copy for copy in copies if copy["host"] != vm["host"] and copy.get("id") in (id, None, 0)]
        recorded = [other for other in vms if other["name"] == name and other["state"] != "UNRECORDED"]
        if vm["state"] == "UNRECORDED" and "baton vm" in advice:
            superseded = "given the VM up" in advice and any(copy.get("state") == "running" for copy in others)
            if id in self.deleted or superseded or (no_host_is_away and "older than the journal;" in advice):
                self.site.note("ending", pids=[copy["pid"] for copy in copies if copy["host"] == vm["host"]])
                return self.change(rng, "EndUnrecordedVm", **copy_named) == "OK"
            if recorded and recorded[0]["id"] != id:  # The backup has an earlier VM of that name.
                return self.cancel_and_delete(rng, recorded[0])
            if not any(copy.get("state") != "paused" for copy in others):
                if "left running" in advice or no_host_is_away:
                    return self.word(id, "given the VM up" in advice, rng, "AdoptVm", **copy_named)
        elif id in self.deleted and vm["state"] not in ("DELETING", "UNRECORDED"):
            self.cancel_and_delete(rng, vm)  # A restore has brought it back.
        elif (vm["state"] == "MISSING" or "majority" in advice) and no_host_is_away and not copies:
            return self.word(id, True, rng, "RecoverVms", names=[name], etags=[vm["etag"]])
        elif fence := re.search(r"holds the claim.*`baton (host fence (\S+) --run \d+ --powered-off)`", advice):
            # The store has lost that run, so a fence of the one that it lists does not free the claim.
            return fence[2] in self.site.off and self.site.baton(*fence[1].split()) == 0

    def fence_those_that_are_off(self, rng):
        for host in self.look("ListHosts", now()) or []:
            if host["name"] in self.site.off:
                self.change(rng, "FenceHost", 1, name=host["name"], run=host["run"], etag=host["etag"])

    def word(self, id, may_restart, rng, method, **request):
        began, key = now(), f"word-{next(self.keys)}"
        status = self.change(rng, method, **request, idempotency_key=key)
        answered = now()
        if status == "FAILED_PRECONDITION":  # It may wait for a host that has not reported since the restore.
            self.fence_those_that_are_off(rng)
        if may_restart:
            self.site.note("word", t0=began, t1=answered, id=id, key=key)
        return status in ("OK", *UNKNOWN)
