"""A command ends without an answer from a controller. The operator changes their mind, and gives another, which succeeds. The first
command's request then arrives and undoes that: a deleted VM is created, a host that is back in use is drained, a paused drain
goes on, a cap is raised. With --control, the operator gives no second command, and each late request must be carried out."""

import concurrent.futures

import grpc

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


class Detour(grpc.GenericRpcHandler):
    """Stands in for a slow network. It passes reads on, and keeps any other call without answering it."""

    def __init__(self, channel):
        self.channel, self.kept = channel, None
        self.server = grpc.server(concurrent.futures.ThreadPoolExecutor(2), handlers=[self])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def service(self, call):
        def handle(request, context):
            if call.method.rsplit("/", 1)[1].startswith(("Get", "List")):
                try:
                    return self.channel.unary_unary(call.method)(request, timeout=10)
                except grpc.RpcError as error:
                    context.abort(error.code(), error.details())
            self.kept = self.kept or (call.method, request)
            context.abort(grpc.StatusCode.DATA_LOSS, "held up")  # So that the command does not wait out its timeout.

        return grpc.unary_unary_rpc_method_handler(handle)

    def deliver(self):
        """Returns whether the call was carried out."""
        method, request = self.kept
        try:
            self.channel.unary_unary(method)(request, timeout=30, wait_for_ready=True)
        except grpc.RpcError as error:
            print(method, "was refused:", error.details())
            assert error.code() in (grpc.StatusCode.FAILED_PRECONDITION, grpc.StatusCode.ALREADY_EXISTS)
            return False
        print(method, "was carried out")
        return True


def main():
    with Fleet("--hosts", 3) as c:
        detour = Detour(c.channel("operator-local"))
        c.undo.append(lambda: detour.server.stop(0))

        def late(command, *overtaken_by):
            detour.kept = None
            flags = "--controllers", detour.address, "--insecure"
            first = c.run(*command, *flags, check=False)
            assert first.returncode != 0 and detour.kept, first.stderr
            for newer in () if CONTROL else overtaken_by:
                c.run(*newer)
            return detour.deliver()

        c.run("vm", "create", "slow", "--on", "host-0", *SMALL, "--devices", 1, "--load", "10m")
        drain = c.json("drain", "host-0", "--deadline", "1h", "--no-wait")["name"]
        c.await_vm("slow", "MIGRATING")
        create = "vm", "create", "db", "--on", "host-1", *SMALL
        carried_out = [
            late(("migration", "set", "slow", "--deadline", "30m"), ("migration", "set", "slow", "--deadline", "2h")),
            late(("drain", "resume", drain), ("drain", "pause", drain)),
            late(("drain", "set", drain, "--cap", "9Gbit/s"), ("drain", "set", drain, "--cap", "1Gbit/s")),
            late(("host", "set", "host-0", "--cap", "9Gbit/s"), ("host", "set", "host-0", "--cap", "1Gbit/s")),
            late(create, create, ("vm", "delete", "db")),
            late(("revoke", "viewer:x"), ("revoke", "viewer:x"), ("revocation", "lift", "viewer:x")),
            late(("host", "cordon", "host-2", "--reason", "repairs"), ("host", "uncordon", "host-2")),
            late(("drain", "host-1"), ("host", "undrain", "host-1")),
        ]
        assert not CONTROL or all(carried_out)
        return not CONTROL and any(carried_out)


finish(main)
