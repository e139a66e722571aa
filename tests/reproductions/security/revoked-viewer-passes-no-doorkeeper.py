"""Two kinds of call on a controller's port are served before, or without, the check of the caller and of its limits. So a
revoked viewer's certificate is enough for both. gRPC's reflection service takes a thread for each open stream, for up to 4,096
streams on each of any number of connections; this opens only 2,000. Colleague.Tell is parsed whole before the role is looked at:
one message of 8 MiB, where a viewer may send 256 KiB, takes 400 MiB or more."""

import contextlib
import time

from rig.cluster import alive, finish, pb, wait
from rig.site_events import Site
from rig.wire_tricks import Http2, MiB, status_of


def main():
    with Site("--hosts", 1) as c:
        c.run("revoke", "viewer:local")
        controller = c.program("controller-0")["pid"]
        time.sleep(2)
        threads, memory, streams, answer = status_of(controller, "Threads"), status_of(controller, "VmRSS") >> 10, [], 0
        with contextlib.suppress(OSError):
            caller = Http2(c, "viewer-local")
            streams = [
                caller.open("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo") for _ in range(2000)
            ]
            caller.send(streams[0], pb(f7="*"), end=False)  # Lists the services.
            caller.socket.settimeout(5)
            answer = wait(lambda: any(caller.hear() == 0 for _ in range(5000)), 1)
        time.sleep(8)
        more_threads = status_of(controller, "Threads") - threads
        print(
            f"{len(streams)} reflection streams, 8 s later: {more_threads} more threads, and "
            f"{(status_of(controller, 'VmRSS') >> 10) - memory} MiB more; the revoked caller was answered: {bool(answer)}"
        )
        with contextlib.suppress(NameError):
            caller.socket.close()

        time.sleep(2)
        memory = status_of(controller, "VmHWM") >> 10
        with contextlib.suppress(OSError):
            caller = Http2(c, "viewer-local")
            call = caller.open("/baton.cluster.Colleague/Tell")
            caller.send(call, pb(f4=pb(f2=pb(f2=pb(f4=pb(f11=b""))) * (8 * MiB // 6 - 10))))
            caller.await_end(call, 30)
        more_memory = (status_of(controller, "VmHWM") >> 10) - memory
        print(f"one Tell: the most memory that the controller has used rose by {more_memory} MiB")
        return not alive(controller) or more_threads > 200 or more_memory > 256


finish(main)
