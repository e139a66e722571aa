"""A guest's socket reads its numbers as the C++ library does, which takes a minus sign for an unsigned number and needs
no space before a sign. So `write 7 -1` is confirmed, and the slot then holds 18446744073709551615; `write -4294967289
5` and `write 7+5` overwrite slot 7. The command line refuses all three. With --control, the requests are malformed in
ways that the guest notices."""

import sys

from rig.cluster import Cluster, finish

NOTICED = ("write 7 x", "write 263 5", "write 7 18446744073709551616")
REQUESTS = NOTICED if "--control" in sys.argv else ("write 7 -1", "write -4294967289 5", "write 7+5")


def main():
    with Cluster("--hosts", 1) as c:
        c.run("vm", "create", "db", "--memory", "4MiB")
        wrong = False
        for request in REQUESTS:
            assert c.guest("host-0/run", "db", "write 7 111", timeout=20) == "ok"
            answer = c.guest("host-0/run", "db", request, timeout=20)
            slot = c.guest("host-0/run", "db", "read 7", timeout=20)
            print(f"{request} -> {answer}; read 7 -> {slot}")
            assert slot.startswith("ok ")
            wrong |= slot != "ok 111"
        return wrong


finish(main)
