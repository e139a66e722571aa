"""A controller first sees a connection's certificate at its first call, and waits 60 s for that. So a revoked viewer that makes
no call can hold any number of connections, where a caller may have 256. With --control, it opens only 200."""

import contextlib
import select
import sys

from rig.cluster import finish, wait
from rig.site_events import Site
from rig.wire_tricks import Http2


def main():
    with Site("--hosts", 1) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "viewer", "thief")
        c.run("revoke", "viewer:thief")
        held, ended = [], select.poll()
        for _ in range(200 if "--control" in sys.argv else 400):
            with contextlib.suppress(OSError):  # It would be right to refuse them.
                held.append(Http2(c, "viewer-thief"))
                ended.register(held[-1].socket, select.POLLRDHUP)
        still_open = lambda: len(held) - len(ended.poll(0))
        wait(lambda: still_open() <= 256, 30)
        print(f"{still_open()} of {len(held)} connections are open")
        return still_open() > 256


finish(main)
