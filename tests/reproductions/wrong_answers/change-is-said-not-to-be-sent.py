"""A command that has a key and quotes no etag says "This command sent no change" when it gets no answer, although it did send one.
Here `cluster create` is carried out, and only its answer is lost. A `vm write` with --idempotency-key says the same of a write that
the guest then makes. With --control, neither request arrives."""

import concurrent.futures
import shutil
import subprocess

import grpc

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


class LosesAnswers(grpc.GenericRpcHandler):
    def __init__(self, channel):
        self.channel = channel
        self.server = grpc.server(concurrent.futures.ThreadPoolExecutor(4), handlers=[self])
        self.flags = "--controllers", f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}", "--insecure"
        self.server.start()

    def service(self, call):
        def handle(request, context):
            if not CONTROL:
                self.channel.unary_unary(call.method)(request, timeout=10, wait_for_ready=True)
            context.abort(grpc.StatusCode.UNAVAILABLE, "the link is down")

        return grpc.unary_unary_rpc_method_handler(handle)


def main():
    with Fleet("--hosts", 1) as c:
        denied = {}
        c.run("vm", "create", "db", *SMALL)
        with c.frozen(c.vm_pid("host-0", "db")):
            said = (
                "" if CONTROL else c.say("vm", "write", "db", 1, 7, "--idempotency-key", "k", "--timeout", "1s").stderr
            )
        denied["write"] = "sent no change" in said and wait(lambda: c.run("vm", "read", "db", 1).stdout == "7\n", 3)

        for name in ("host-0", "controller-0", "store-0"):
            c.stop(name)
        shutil.rmtree(c.dir + "/store-0/data")
        empty = "--create", "--store-only", "--cluster-id", c.state()["id"]
        subprocess.run([*c.program("store-0")["command"], *empty], check=True, capture_output=True)
        c.start("store-0", "controller-0")
        state = lambda: c.ask("cluster", "show").get("state")
        assert wait(lambda: state() == "NOT_CREATED", 30)
        link = LosesAnswers(c.channel("operator-local"))
        c.undo.append(lambda: link.server.stop(0))
        said = c.say(*link.flags, "cluster", "create", c.state()["id"], "--timeout", "1s").stderr
        denied["create"] = "sent no change" in said and wait(lambda: state() == "READY", 5)
        print(denied)
        return any(denied.values())


finish(main)
