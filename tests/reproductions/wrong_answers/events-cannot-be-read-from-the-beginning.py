"""A fleet has had 300 failures, and then more than the 50,000 other events that are kept, so the oldest of those have been
erased. A reader now begins with no cursor, as it is told to after OUT_OF_RANGE. WatchEvents and ListEvents give one page,
and then OUT_OF_RANGE, "begin again without it", however often it does so. It should get every event that is kept.
With --control there are only 2,160 other events. Pausing and resuming drains stands in for a large rollout's events."""

import itertools
import time

import grpc
from rig.cluster import finish
from rig.powered_site import CONTROL, SMALL, Site
from support.api import Api
from workload.messages import class_of, pb

HOSTS = 6
DRAINS = 180
OTHERS = 2_160 if CONTROL else 50_760


def listed(api):
    token = ""
    while True:
        page = api.ListEvents(page={"token": token})
        yield from page.events
        if not (token := page.next_page_token):
            return


def gets_stuck(name, events):
    count = 0
    try:
        for _ in itertools.islice(events, 1500):
            count += 1
    except grpc.RpcError as error:
        assert error.code() == grpc.StatusCode.OUT_OF_RANGE, error
        print(f"{name} with no cursor: {count} events, and then OUT_OF_RANGE: {error.details()}")
        return True
    print(f"{name} with no cursor: {count} events, and no error")
    return False


def main():
    with Site("--hosts", HOSTS + 3) as site:
        api = Api(site)
        site.add_power_panel("1m")
        devices = site.dir / "devices"
        lines = (f"host-{n // 4} fence_missing ip=127.0.0.1 plug={n} trusted\n" for n in range(20))
        devices.write_text("".join(lines))
        for _ in range(15):
            site.run("fencing", "devices", "--from", devices, status=1)
        assert len(site.events("--failures")) >= 300

        for n in range(HOSTS):
            site.run("vm", "create", f"web-{n}", "--on", f"host-{n}", "--notice", "1h", *SMALL)
        drains = [api.StartDrain(selector={"hosts": [f"host-{n % HOSTS}"]}).name for n in range(DRAINS)]

        change = class_of(pb.DESCRIPTOR.services_by_name["Baton"].methods_by_name["PauseDrain"].input_type)
        began = time.monotonic()
        for verb in ["Pause", "Resume"] * (OTHERS // DRAINS // 2):
            call = api.channel.unary_unary(f"/baton.v1.Baton/{verb}Drain", change.SerializeToString)
            etag = api.GetCluster().etag
            for answer in [call.future(change(name=drain, etag=etag), timeout=60) for drain in drains]:
                answer.exception()
            assert time.monotonic() < began + 300, "this machine is too slow"
        print(f"the other events took {time.monotonic() - began:.0f} s")
        # Old events are erased every 10 s.
        time.sleep(12)
        readers = [("WatchEvents", api.WatchEvents), ("ListEvents", lambda: listed(api))] * 2
        return any([gets_stuck(name, begin()) for name, begin in readers][2:])


finish(main)
