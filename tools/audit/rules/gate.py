"""Promise 1: no switchover before every device's latest state is loaded and acknowledged."""


def _devices(record, vm):
    return range(sum(group["count"] for group in record.specs[vm].get("devices", [])))


def _before(record, moment, kind, **fields):
    return [
        event
        for event in record.of_vm[moment["vm"]]
        if event["ev"] == kind and event["t"] <= moment["t"] and all(event[k] == v for k, v in fields.items())
    ]


def _newest(events):
    return max((event["generation"] for event in events), default=None)


def latest_request_answered(record):
    for switch in record.events("switchover"):
        for device in _devices(record, switch["vm"]):
            about = {"attempt": switch["attempt"], "device": device}
            latest = max((each["request"] for each in _before(record, switch, "request", **about)), default=None)
            yield (
                bool(_before(record, switch, "ack", **about, request=latest, accepted=True)),
                f"{switch['attempt']} switched over with request {latest} of device {device} unanswered",
            )


def declared_state_loaded(record):
    """At the switchover and at the arrival. A legacy source switches over regardless, and must then be refused."""
    moments = [(each, record.attempts[each["attempt"]]) for each in record.events("switchover")]
    moments = [(each, attempt) for each, attempt in moments if each["protocol"] != "legacy"]
    switched = {each["attempt"]: each for each in record.events("switchover")}
    for moment, attempt in moments + record.arrivals():
        if not attempt or attempt.label not in switched:
            yield False, f"{moment['vm']} arrived on {moment['host']} at {moment['t']} with no switchover"
            continue
        for device in _devices(record, attempt.vm):
            declared = _newest(_before(record, moment, "declare", host=attempt.source, device=device))
            loaded = _newest(_before(record, moment, "loaded", attempt=attempt.label, device=device))
            yield (
                None not in (declared, loaded) and loaded >= declared,
                f"{attempt.label} at its {moment['ev']}: device {device} declared {declared} and loaded {loaded}",
            )
