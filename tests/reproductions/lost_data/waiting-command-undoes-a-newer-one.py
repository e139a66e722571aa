"""docs/cli.md: a change "first reads the cluster's etag, so that a try which arrives late undoes nothing that was done after it".
`host undrain` is given over a link that is down. Meanwhile the host is drained again, and called safe to reboot. When the link
returns, the waiting command reads its etag only then, and lifts the new drain's cordon, and the host takes a VM. So does a second
undrain, which had exited with 5 and is repeated with the flags that it advised. A `migrate` that waited moves a later VM of the
same name. With --control, the link is down only after each command has read its etag."""

import concurrent.futures
import threading

import grpc

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


class Link(grpc.GenericRpcHandler):
    """Passes calls on to a controller, unless it is down."""

    passes_reads = CONTROL

    def __init__(self, channel):
        self.channel, self.down, self.tried = channel, False, threading.Event()
        self.server = grpc.server(concurrent.futures.ThreadPoolExecutor(4), handlers=[self])
        self.flags = "--controllers", f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}", "--insecure"
        self.server.start()

    def service(self, call):
        def handle(request, context):
            if self.down and not (self.passes_reads and "/Get" in call.method):
                self.tried.set()
                context.abort(grpc.StatusCode.UNAVAILABLE, "the link is down")
            try:
                return self.channel.unary_unary(call.method)(request, timeout=10)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return grpc.unary_unary_rpc_method_handler(handle)


def main():
    with Fleet("--hosts", 3) as c:
        link = Link(c.channel("operator-local"))
        c.undo.append(lambda: link.server.stop(0))

        def overtaken(command, *newer):
            link.down = True
            link.tried.clear()
            waiting = c.in_background(*link.flags, *command)
            assert link.tried.wait(10)
            for each in newer:
                c.run(*each)
            link.down = False
            said = waiting.communicate(timeout=40)[0].strip()
            print(f"$ baton {' '.join(command)}   -> exit {waiting.returncode}\n{said}")

        def takes_a_vm(host):
            return c.say("vm", "create", "on-" + host, "--on", host, *SMALL).returncode == 0

        c.run("drain", "host-0")
        overtaken(("host", "undrain", "host-0"), ("host", "undrain", "host-0"), ("drain", "host-0"))
        undone = {"a waiting undrain": takes_a_vm("host-0")}

        create = "vm", "create", "db", "--on", "host-1", *SMALL
        c.run(*create)
        overtaken(("migrate", "db", "--to", "host-2"), ("vm", "delete", "db"), create)
        undone["a waiting migrate"] = c.runners("db") != ["host-1"]

        c.run("vm", "delete", "db")
        c.run("drain", "host-2")
        link.down = True
        first = c.say(*link.flags, "host", "undrain", "host-2", "--timeout", "1s")
        if "safely" not in first.stderr:
            # One that has read nothing offers no safe way to repeat it. So let this one read.
            link.passes_reads = True
            first = c.say(*link.flags, "host", "undrain", "host-2", "--timeout", "1s")
        assert first.returncode == 5
        c.run("host", "undrain", "host-2")
        c.run("drain", "host-2")
        if not CONTROL:
            c.say("host", "undrain", "host-2", *first.stderr.split("safely, add ")[1].split())
        undone["a repeated undrain"] = takes_a_vm("host-2")
        print(undone)
        return any(undone.values())


finish(main)
