"""A fleet has had 300 failures, and then more than the 50,000 other events that are kept, so the oldest of those have been
erased. A reader now begins with no cursor, as it is told to after OUT_OF_RANGE. WatchEvents and ListEvents give one page,
and then OUT_OF_RANGE, "begin again without it", however often it does so. It should get every event that is kept.
With --control there are only 2,160 other events. They are copies of a drain's, put straight into the store, since making so
many through the API takes five minutes."""

import itertools
import time

import grpc
from rig.checksums import put_request, with_checksum
from rig.cluster import finish, pb, unpb, wait
from rig.powered_site import CONTROL, Site
from rig.store_members import Stores
from support.api import Api

HOSTS = 6
AT_ONCE = 180
OTHERS = 2_160 if CONTROL else 50_760


class Fleet(Site):
    store_call = Stores.store_call

    def ask_store(self, method, request):
        return unpb(self.store_call(self.flag("controller-0", "--store"), method, request, timeout=60))

    def copy_newest_event(self, times):
        descending = pb(f1="state/event/", f2="state/event0", f3=1, f5=2)
        newest = unpb(self.ask_store("KV/Range", descending)[2])
        key, value = newest[1], newest[5][: -len(with_checksum(b"", b""))]
        for first in range(0, times, AT_ONCE):
            puts = (put_request(key + b"-%06d" % number, value) for number in range(first, first + AT_ONCE))
            self.ask_store("KV/Txn", b"".join(pb(f2=pb(f2=put)) for put in puts))

    def has_erased_events(self):
        return 2 in self.ask_store("KV/Range", pb(f1="state/event-horizon"))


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
    with Fleet("--hosts", HOSTS + 3) as site:
        api = Api(site)
        site.add_power_panel("1m")
        devices = site.dir / "devices"
        lines = (f"host-{n // 4} fence_missing ip=127.0.0.1 plug={n} trusted\n" for n in range(20))
        devices.write_text("".join(lines))
        for _ in range(15):
            site.run("fencing", "devices", "--from", devices, status=1)
        assert len(site.events("--failures")) >= 300

        site.run("drain", "host-0")
        site.copy_newest_event(OTHERS)
        assert CONTROL or wait(site.has_erased_events, 60)
        # Old events are erased every 10 s.
        time.sleep(12)
        readers = [("WatchEvents", api.WatchEvents), ("ListEvents", lambda: listed(api))] * 2
        return any([gets_stuck(name, begin()) for name, begin in readers][2:])


finish(main)
