"""Rules on what a drain does with a VM that cannot move live. Other rules go by the migrations that these allow."""

from ..record import Record
from .common import Cases, rule


@rule(17, 94)
def a_last_resort_needs_its_owners_leave(r: Record) -> Cases:
    for m in [m for m in r.migrations if "method" in m]:
        policy = lambda field: r.policy(r.vm_of(m), field, m["created"] - 0.1, m["ended"])  # noqa: E731
        what = f"{m['name']} of {m['vm']} was {m['method']} at {m['created']:.2f}"
        yield m.get("drain"), f"{what}, with no drain"
        if r.vm_of(m):
            yield m["method"].rpartition("_")[2] in policy("when_stuck"), f"{what}, under {policy('when_stuck')}"
