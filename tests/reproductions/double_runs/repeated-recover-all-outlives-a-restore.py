"""After a restore a VM is missing, and runs nowhere. `vm recover --all` gets no answer, and says which flags make it safe to repeat.
The VM is recovered by name, and moves to a new host, and the store is restored again while that host's agent is down. The command
is then repeated as it advised. The advice has no etags, so the old word is taken in the new generation, and the VM runs twice.
With --control the first command names the VM, so its advice has an etag, and the repeat is refused."""

import concurrent.futures
import os
import re

import grpc

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


class LosesChanges(grpc.GenericRpcHandler):
    """Stands in for a link that fails after the command's reads."""

    def __init__(self, channel):
        self.channel = channel
        self.server = grpc.server(concurrent.futures.ThreadPoolExecutor(2), handlers=[self])
        self.flags = "--controllers", f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}", "--insecure"
        self.server.start()

    def service(self, call):
        def handle(request, context):
            if "/Get" in call.method or "/List" in call.method:
                return self.channel.unary_unary(call.method)(request, timeout=10)
            context.abort(grpc.StatusCode.UNAVAILABLE, "the link is down")

        return grpc.unary_unary_rpc_method_handler(handle)


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.backup("backup")
        c.power_off("host-0")
        c.restore("backup")
        c.start("host-0")
        c.await_vm("db", "MISSING")
        link = LosesChanges(c.channel("operator-local"))
        c.undo.append(lambda: link.server.stop(0))
        word = "vm", "recover", "db" if CONTROL else "--all"
        first = c.say(*link.flags, *word, "--timeout", "1s")
        assert first.returncode == 5

        assert wait(lambda: c.run("vm", "recover", "db", check=False).returncode == 0, 20)
        c.await_vm("db", "RUNNING")
        c.add_host("host-2")
        c.run("migrate", "db", "--to", "host-2")
        assert wait(lambda: not os.path.exists(c.dir + "/host-0/run/db"), 10)
        c.stop("host-2")
        c.restore("backup")
        c.await_vm("db", "MISSING")
        c.await_host("host-1", "UP")
        advice = re.search(r"safely, (?:put (.*) in place of --all, and )?add (.*)", first.stderr)
        repeat = c.say(*word[:2], *(advice[1] or word[2]).split(), *advice[2].split())
        assert repeat.returncode in (0, 4), "the repeat never arrived"
        return c.runs_twice("db", 5)


finish(main)
