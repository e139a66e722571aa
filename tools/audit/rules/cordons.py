"""What a cordon promises: only its owner lifts it, and a host that is called safe to reboot has no VM."""

import math


def _lifts(record, cordon):
    """The tries of its owner to lift it."""
    return [call for call in record.calls("UncordonHosts", cordon=cordon["name"]) if _is_owner(call, cordon)]


def _is_owner(call, cordon):
    return cordon["owner"] == f"operator:{call['caller']}"


def plain_cordons(record):
    """The first acceptance of each cordon that no drain made, its hosts, and when its owner first asked to lift it."""
    firsts = {call["answer"]["name"]: call for call in reversed(record.accepted("CordonHosts"))}
    return [
        (
            call,
            set(call["request"]["selector"]["hosts"]),
            min((each["t_call"] for each in _lifts(record, call["answer"])), default=math.inf),
        )
        for call in firsts.values()
    ]


def only_its_owner_lifts_a_cordon(record):
    """Whoever else undrains its host or names it. Once its owner has, it is gone."""
    for call, hosts, asked_to_lift in plain_cordons(record):
        cordon, name = call["answer"], call["answer"]["name"]
        yield _is_owner(call, cordon), f"{call['caller']} made {name}, which belongs to {cordon['owner']}"
        for other in record.calls("UncordonHosts", cordon=name):
            if not _is_owner(other, cordon) and other["t"] < asked_to_lift:
                yield other["status"] != "OK", f"{other['caller']} was allowed to lift {name} at {other['t']}"
        lifted = min((each["t"] for each in _lifts(record, cordon) if each["status"] == "OK"), default=math.inf)
        for seen in (seen for host in hosts for seen in record.sightings["host"][host]):
            listed = name in [each["name"] for each in seen.value["cordons"]]
            if call["t"] < seen.asked and seen.t < asked_to_lift:
                yield listed, f"{name} was gone at {seen.t}, before its owner had lifted it"
            elif lifted < seen.asked:
                yield not listed, f"{name} was lifted at {lifted}, and still there at {seen.t}"


def safe_hosts_have_no_vm_process(record):
    """By the VMs' own sockets, while the operator who looks holds a cordon."""
    for look in record.events("safe"):
        yield not look["found"], f"{look['host']} was called safe to reboot by {look['t']}, yet had {look['found']}"
