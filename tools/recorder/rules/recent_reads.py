"""Rules on reads that allow an older answer. They judge the count that recent.py keeps."""

from collections.abc import Iterator

from .. import Item
from ..recent import HOST, LABEL
from ..record import EVER, UNKNOWN, Record, grouped
from .common import Cases, rule

OLDEST_S = 4


def writes(r: Record) -> list[Item]:
    counted = [c for c in r.changes["SetHostLabels"] if LABEL in c["request"].get("set", {})]
    return [{**change, "count": int(change["request"]["set"][LABEL])} for change in counted]


def reads(r: Record) -> Iterator[Item]:
    """Until the host is removed, which takes its labels."""
    removals = [c for c in r.changes["RemoveHost"] if c["request"]["name"] == HOST]
    late = [c for c in r.of["call"] if c["method"] == "RemoveHost" and c["t1"] >= r.restored]
    removals += [c for c in late if c["request"]["name"] == HOST]
    removed = min([c["t0"] for c in removals], default=EVER)
    for call in [call for call in r.of["recent"] if call["status"] == "OK" and call["t1"] < removed]:
        hosts = call["reply"].get("hosts", []) if call["method"] == "ListHosts" else [call["reply"]]
        for host in [host for host in hosts if host["name"] == HOST]:
            count = int(host.get("labels", {}).get(LABEL, 0))
            yield {**call, "count": count, "calls_one_safe": any(each.get("safe_to_reboot") for each in hosts)}


def shown(read: Item) -> str:
    return f"{read['method']} {read['metadata']} showed {read['count']} at {read['t0']:.3f} by {read['controller']}"


@rule(46, 40, 249)
def recent_reads_keep_their_bound(r: Record) -> Cases:
    made = writes(r)
    for read in [read for read in reads(r) if read["t1"] < r.restored]:
        age = 0 if read["calls_one_safe"] else min(int(read["metadata"]["baton-max-age-ms"]) / 1000, OLDEST_S)
        due = max([w["count"] for w in made if w["sure"] and w["t1"] < read["t0"] - age], default=0)
        yield read["count"] >= due, f"{shown(read)}, though {due} was confirmed over {age} s before"
        asked = [0] + [w["count"] for w in made if w["t0"] < read["t1"]]
        yield read["count"] in asked, f"{shown(read)}, which was refused or not yet written"


@rule(46, 47, 249)
def a_read_has_all_that_its_token_stands_for(r: Record) -> Cases:
    """Across restores too. Only a loss of records may have a token refused."""
    done = [{**answer, "count": w["count"]} for w in writes(r) if w["sure"] for answer in w["answers"]]
    given = grouped(done + list(reads(r)), "token")
    yield not given[""], given[""] and f"{given[''][0]['method']} at {given[''][0]['t0']:.3f} gave no token"
    stands_for = {token: max(call["count"] for call in calls) for token, calls in given.items() if token}
    for read in reads(r):
        if due := stands_for.get(read["metadata"].get("baton-after")):
            yield read["count"] >= due, f"{shown(read)}, though its token stands for {due}"
    for call in [call for call in r.of["recent"] if call["t1"] < r.restored]:
        yield call["status"] in ("OK", "NOT_FOUND", *UNKNOWN), f"at {call['t0']:.3f}: {call.get('said')}"
