"""Promise 6: nothing that was confirmed to a client, of a guest or of the API, is lost."""

import collections


def confirmed_writes_kept(timeline):
    """Each slot is a register with one client, which makes one call at a time.

    A write whose connection broke took effect before the client's next answered call, or never: the process that
    had it is gone. So a read must return the value last confirmed or read, or one of the unconfirmed writes since.
    """
    possible = collections.defaultdict(lambda: {0})
    unread = set()
    for event in timeline.calls:
        slot, value = (event["vm"], event["slot"]), event["value"]
        if event["ev"] == "write":
            possible[slot] = {value} if event["confirmed"] else {value, *possible[slot]}
            unread.add(slot)
            continue
        if value not in possible[slot]:
            yield (
                f"slot {event['slot']} of {event['vm']} read {value} {timeline.at(event['t'])}, "
                f"not {' or '.join(map(str, sorted(possible[slot])))}"
            )
        possible[slot] = {value}
        unread.discard(slot)
    if timeline.ran_to_its_end:
        yield from (f"slot {slot} of {vm} could not be read at the end" for vm, slot in sorted(unread))


def accepted_requests_kept(timeline):
    if not timeline.ran_to_its_end:
        return
    reported = {migration.name for migration in timeline.reported}
    accepted = {event["migration"] for event in timeline.events["migrate"] if event["accepted"]}
    for name in sorted(accepted.union(migration.name for migration in timeline.migrations) - reported):
        yield f"{name} was accepted, but its end was never reported"
