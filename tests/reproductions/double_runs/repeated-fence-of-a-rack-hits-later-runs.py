"""cli.md: with no answer, "the error gives the flags to repeat the command with: its key, and with --etag what it saw", and a fence hits
only the runs that it was given for. A rack loses its power, and an operator truthfully runs `host fence --rack --powered-off`. The path
to the controller breaks after the command's first read, so it exits with 5: "To repeat the change safely, add --idempotency-key K".
The power returns, and the rack's VM runs again. Its agent is then stopped, and the command is repeated as advised. It fences the new run,
whose VM is alive, and that VM is started on a second host. With --control the fence names the rack's one host, and its repeat is refused."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.site_events import SMALL, Site


class Proxy(grpc.GenericRpcHandler):
    """Passes calls on to a controller. Until it is `mended`, it loses every fence."""

    def __init__(self, channel):
        self.channel, self.mended = channel, threading.Event()
        self.server = grpc.server(ThreadPoolExecutor(4), [self])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def service(self, details):
        def pass_on(request, context):
            if "/FenceHost" in details.method and not self.mended.is_set():
                context.abort(grpc.StatusCode.UNAVAILABLE, "connection reset")
            try:
                return self.channel.unary_unary(details.method)(request, timeout=20)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return grpc.unary_unary_rpc_method_handler(pass_on)


def main():
    with Site("--hosts", 3, "--racks", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        proxy = Proxy(c.channel("operator-local"))
        hosts = ("host-0", *c.run_of("host-0")) if CONTROL else ("--rack", "rack-0")
        fence = ("--controllers", proxy.address, "--insecure", "host", "fence", *hosts, "--powered-off")
        c.power_off("host-0")
        c.await_host("host-0", "UNREACHABLE")
        first = c.say(*fence, "--timeout", "2s")
        assert first.returncode == 5
        advised = [word for pair in re.findall(r"(--etag|--idempotency-key) (\S+)", first.stderr) for word in pair]
        if not advised:
            assert "connection reset" in first.stderr
            return False
        proxy.mended.set()
        c.start("host-0")
        c.await_host("host-0", "UP")
        assert wait(lambda: c.runners("db") == ["host-0"] and c.ask("vm", "show", "db").get("state") == "RUNNING", 30)
        c.stop("host-0")
        c.await_host("host-0", "UNREACHABLE")
        assert c.say(*fence, *advised).returncode != 5
        if c.json("host", "show", "host-0")["state"] != "FENCED":
            return False
        wait(lambda: len(c.runners("db")) > 1, 20)
        print("db runs on", c.runners("db"))
        return True


finish(main)
