"""Rules on restores, rollbacks, adoptions and renamed hosts."""

import itertools

from .. import Item
from ..record import EVER, Record, grouped, meets
from ..site import by_machine
from .common import Cases, accepted, rule, said, told


@rule(13, 17, 61, 63, 70)
def the_runbooks_step_was_due(r: Record) -> Cases:
    """Only a handover that a restore or a rename cut short needs an operator, who ends a copy only once the VM runs elsewhere."""
    steps = [e for e in r.of["command"] if e["words"][0] == "vm"]
    for step in steps:
        _, verb, vm, _, host = map(by_machine, step["words"][:5])
        what = f"{step['words'][:5]} at {step['t0']:.2f}"
        own = [e for e in r.of["history"] if (e.get("vm"), e.get("host")) == (vm, host) and e["t"] < step["t0"]]
        began = max([e["t"] for e in own if e["what"] == "attempt" and e["phase"] == "setup"], default=EVER)
        yield any(
            began < e["t0"] < step["t0"] for e in r.of["restored"] + r.of["renamed"]
        ), f"{what}: nothing cut its attempt short"
        runs = [c for c in r.named[vm] if c["host"] != host and c["t1"] < step["t0"] and step["t1"] < c["end0"]]
        last = [
            e for e in r.of["history"] if e.get("vm") == vm and e["what"] in ("run", "stop") and e["t"] < step["t0"]
        ][-1]
        elsewhere = last["what"] == "run" and any(c["host"] == last["host"] for c in runs)
        yield step["status"] != 0 or elsewhere == (verb == "end"), f"{what}: the last was {last}"
        yield any(
            o["status"] == 0 and o["words"][:5] == step["words"][:5] and abs(o["t0"] - step["t0"]) < 10 for o in steps
        ), f"{what}: {step['said']}"


def adoptions(r: Record) -> list[Item]:
    accepted = [call for call in r.of["call"] if call["method"] == "AdoptVm" and call["status"] == "OK"]
    return [tries[0] for tries in grouped(accepted, lambda call: call["request"]["idempotency_key"]).values()]


def rounds(r: Record) -> list[tuple[Item, Item]]:
    """How things had settled before and after each restore or rename."""
    return [(a, b) for a, b in itertools.pairwise(r.of["settled"]) if b["t0"] > r.restored and not b["left"]]


def may_have_been_down(r: Record, vm: str, loss: float, until: float) -> bool:
    """For a cause that is not Baton's: it had no process when the store was lost, was killed, or was to stop."""
    copies = [c for c in r.named[vm] if loss < c["end0"] and c["t1"] < until]
    born = min([c["t1"] for c in copies], default=EVER)
    orders = [c for c in accepted(r, "StopVm", "StartVm") if c["request"]["name"] == vm]
    return (
        born > loss
        or any(c["killed"] and c["killed"] < until for c in copies)
        # A start that follows a stop at once does not save the process that the stop is ending.
        or any(c["method"] == "StopVm" for c in r.possible(orders, max(born, loss - 5), loss))
    )


@rule(64, 63)
def an_adopted_copy_runs_on(r: Record) -> Cases:
    """That it keeps its writes is for the rules on guests' slots and disks."""
    for call in adoptions(r):
        name, host = call["request"]["name"], by_machine(call["request"]["host"])
        yield any(
            c["host"] == host and c["t0"] < call["t1"] and call["t0"] < c["end1"] for c in r.named[name]
        ), f"{said(call)} had no copy"
        for settled in [e for e in r.of["settled"] if e["t1"] > call["t0"]][:1]:
            began = [e["from"] for e in told(r, "run")[name] if call["t0"] < e["t"] < settled["t1"]]
            yield set(began) <= {"migration", "resume"}, f"after {said(call)}, it started from {began}"
    for before, after in rounds(r):
        lost = {vm["id"] for vm in before["vms"]} - {vm["id"] for vm in after["vms"]}
        # With no backup, only a process can bring a record back.
        for new in [e for e in r.of["command"] if "create" in e["words"] and meets(e, before["t1"], after["t1"])]:
            loss = max(e["t0"] for e in r.of["restoring"] if e["t0"] <= new["t0"])
            real = [vm for vm in before["vms"] if vm["name"].startswith("real")]
            lost -= {vm["id"] for vm in real if may_have_been_down(r, vm["name"], loss, after["t1"])}
        yield not lost, f"VMs {lost} were gone at {after['t1']:.1f}"


@rule()
def policies_outlast_restores_and_adoptions(r: Record) -> Cases:
    """But for that of a VM which lost its record, and whose agent restarted meanwhile."""
    created = [c["request"] for c in r.of["call"] if c["method"] == "CreateVm" and c["t0"] > r.restored]
    for before, after in rounds(r):
        due = {vm["name"]: vm.get("policy", {}) for vm in created + before["vms"]}
        losses = [e["t0"] for e in r.of["restoring"] if not e.get("stormy") and meets(e, before["t1"], after["t1"])]
        for vm in after["vms"]:
            adopted = [
                c["request"]["host"]
                for c in adoptions(r)
                if c["request"]["name"] == vm["name"] and meets(c, before["t1"], after["t1"])
            ]
            if not any(f["kind"] == "kill" for lost in losses for f in r.faults(lost - 1, after["t1"], adopted)):
                what = f"{vm['name']} had {vm.get('policy')} at {after['t1']:.1f}, after {due[vm['name']]}"
                yield vm.get("policy", {}) == due[vm["name"]], what


@rule(70, 85)
def a_renamed_host_keeps_its_settings_and_its_power(r: Record) -> Cases:
    for before, after in rounds(r):
        for e in [e for e in r.of["renamed"] if meets(e, before["t1"], after["t1"])]:
            old, new = grouped(before["hosts"], "name")[e["old"]][0], grouped(after["hosts"], "name")[e["new"]][0]
            for part in ("labels", "link"):
                yield old.get(part, {}) == new.get(
                    part, {}
                ), f"{e['new']} has {part} {new.get(part)}, after {old.get(part)}"
    for e in r.of["renamed"]:
        cuts = [cut for cut in r.of["power_cut"] if cut["host"] == e["node"] and cut["t0"] > e["t0"]]
        yield not cuts, f"{e['old']} was cut after it became {e['new']}"


@rule(62, 76)
def each_loss_of_records_is_noticed(r: Record) -> Cases:
    def restores(t0: float, t1: float) -> set[float]:
        return {e["samples"].get("baton_store_restore") for e in r.of["metrics"] if meets(e, t0, t1)} - {None}

    for before, after in rounds(r):
        for e in [e for e in r.of["restored"] if meets(e, before["t1"], after["t1"])]:
            yield restores(before["t1"], after["t1"] + 2) - restores(
                0, before["t1"] + 2
            ), f"the loss at {e['t0']:.1f} was not noticed"
