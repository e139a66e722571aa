"""A client of the API sends an uncordon without an etag, and the call is held up on its way. The host is then cordoned again, for
other work. The old call arrives, and lifts the new cordon. With --control it quotes the cluster's etag. Needs python3-grpcio."""

import contextlib

import grpc

from rig.cluster import finish, pb
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.run("host", "cordon", "host-0", "--reason", "a new fan")
        late = pb(f1=pb(f1="host-0"), f2="first try", f50=c.json("cluster", "show")["etag"] if CONTROL else "")
        c.run("host", "uncordon", "host-0")
        c.run("host", "cordon", "host-0", "--reason", "a new kernel")
        with contextlib.suppress(grpc.RpcError):
            c.channel("operator-local").unary_unary("/baton.v1.Baton/UncordonHosts")(late, timeout=20)
        return not c.json("host", "show", "host-0").get("cordons")


finish(main)
