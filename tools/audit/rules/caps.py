"""An operator's cap on migration traffic holds, by the kernel's count of bytes, whatever fails meanwhile."""

import bisect
import collections
import math

# A rate is judged over this long, so that a pause, which a cap does not hold back, is paid for afterwards.
_WINDOW_S = 3
_TOLERANCE = 1.1
# The count includes each host's heartbeats and its guests' journals.
_CONTROL_BYTES_PER_S = 100_000


def _next_call_s(record, method, call):
    key = call["request"]["idempotency_key"]
    others = (each for each in record.calls(method) if each["request"]["idempotency_key"] != key)
    return min((each["t_call"] for each in others if each["t_call"] > call["t"]), default=math.inf)


def _caps(record):
    """What is capped, the hosts that share the cap, the cap, and from when until when."""
    racks = collections.defaultdict(list)
    for host, spec in record.host_specs.items():
        racks[spec["rack"]].append(host)
    for method in ("SetHostBandwidth", "SetRackBandwidth", "StartDrain"):
        for call in {each["request"].get("idempotency_key"): each for each in record.accepted(method)[::-1]}.values():
            request = call["request"]
            if not (cap := request.get("bandwidth", request.get("limits", {})).get("cap_bytes_per_s")):
                continue
            if method == "StartDrain":
                groups = {call["answer"]["name"]: request["selector"]["hosts"]}
            elif method == "SetRackBandwidth":
                groups = {rack: racks[rack] for rack in request["racks"]}
            else:
                groups = {host: [host] for host in request["selector"]["hosts"]}
            until = _next_call_s(record, "UndrainHosts" if method == "StartDrain" else method, call)
            yield from ((name, hosts, cap, call["t"], until) for name, hosts in groups.items())


def caps_hold(record):
    for name, hosts, cap, since, until in _caps(record):
        counts = [each for each in record.events("wire") if since < each["t"] < until]
        for first in counts:
            later = bisect.bisect_left(counts, first["t"] + _WINDOW_S, key=lambda each: each["t"])
            for last in counts[later : later + 1]:
                sent = sum(last["sent_bytes"][host] - first["sent_bytes"][host] for host in hosts)
                rate = sent / (last["t"] - first["t"])
                yield (
                    rate <= _TOLERANCE * cap + _CONTROL_BYTES_PER_S * len(hosts),
                    f"{name} sent {rate / cap:.2f} times its cap from {first['t']} to {last['t']}",
                )
