"""The store is to keep 400,000 receipts at most, but the planner erases no more than 500 records a second, while the API takes
thousands of changes. So one operator's script that keeps asking, here for something that is refused, grows the store and every controller
without bound. That breaks "no caller can exhaust a controller or the store", and the bound in src/control/README.md.
With --control, the script stops short of the bound, and goes on at 200 calls a second."""

import time
import uuid

from rig.heavy_load import CONTROL, Api, Loaded, counters, in_process, option, pb
from rig import cluster
from rig.cluster import finish, unpb, wait
from rig.store_members import Stores

BOUND = 400_000
CALLS = 395_000 if CONTROL else option("calls", 520_000)
CLIENTS = 2

TIMED = True
ALONE = True


class Cluster(Loaded, Stores):
    pass


def ask(c, me, answered):
    api = Api(c)
    cancel, etag = api.method("CancelMigration"), api.etag()
    batches = []
    while CONTROL or sum(answered) < CALLS:
        size = 100 if sum(answered) >= CALLS else 500
        requests = (pb.ChangeRequest(name="gone", etag=etag, idempotency_key=uuid.uuid4().hex) for _ in range(size))
        batches.append([cancel.future(request, timeout=30) for request in requests])
        if len(batches) > 1:
            answered[me] += sum(call.code().name == "NOT_FOUND" for call in batches.pop(0))
        time.sleep(size == 100)


def main():
    with Cluster("--hosts", 1) as c:
        answered, began = counters(CLIENTS), time.monotonic()
        clients = [in_process(ask, c, each, answered) for each in range(CLIENTS)]

        def kept():
            every = cluster.pb(f1="state/receipt/", f2="state/receipt0", f9=1)
            return unpb(c.store_call(c.addresses()[0], "KV/Range", every, timeout=30)).get(4, 0)

        assert wait(
            lambda: sum(answered) >= CALLS + 10_000 * CONTROL, 330
        ), f"only {sum(answered):.0f} calls were answered"
        for client in clients:
            client.kill()
        took, before = time.monotonic() - began, kept()
        assert before > BOUND * 0.95, "the receipts were not found"
        print(
            f"{sum(answered):.0f} calls in {took:.0f} s. The store has {before} receipts, and the controller {c.rss_mib('controller-0')} MiB"
        )
        time.sleep(10)
        after = kept()
        print(f"After 10 s with no calls it has {after}: {(before - after) / 10:.0f} fewer each second")
        return after > BOUND * 1.1


finish(main)
