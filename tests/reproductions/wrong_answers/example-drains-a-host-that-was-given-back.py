"""examples/drain.py: "with the etag, a try that arrives late cannot drain a host that has been given back since". Its first read lies at a
frozen controller. Meanwhile the host is drained through another, given back, and given a VM. The controller wakes and answers with
an etag of that moment, so the example drains the host again. The command line repeats such a read. With --control, the controller wakes only
after that try has timed out."""

import glob
import os
import subprocess
import sys
import time

import rig
from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL
from rig.stalling_relay import only

ROOT = os.path.abspath(list(rig.__path__)[0] + "/../../..")


def main():
    with Fleet("--hosts", 2, "--controller-count", 2) as c:
        generate = ["protoc", f"-I{ROOT}/proto", "--python_out=.", "--grpc_out=."]
        plugin = "--plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin"
        subprocess.run([*generate, plugin, *glob.glob(ROOT + "/proto/baton/v1/*.proto")], cwd=c.top, check=True)
        # So that the second plans, and has the hosts.
        c.stop("controller-0")
        other = only(c, "controller-1")
        c.run("vm", "create", "first", "--on", "host-1", *SMALL, *other, "--timeout", "40s")
        c.start("controller-0")
        c.run("host", "list", *only(c, "controller-0"))

        with c.frozen(c.program("controller-0")["pid"]):
            example = subprocess.Popen(
                [sys.executable, ROOT + "/examples/drain.py", *only(c, "controller-0")[1::2], "host-0"],
                env={**os.environ, "PYTHONPATH": c.top, "no_proxy": "127.0.0.1"},
            )
            c.undo.append(example.kill)
            began = time.monotonic()
            time.sleep(1.5)
            c.run("drain", "host-0", *other)
            c.run("host", "undrain", "host-0", *other)
            c.run("vm", "create", "db", "--on", "host-0", *SMALL, *other)
            time.sleep(max(0, began + (6 if CONTROL else 4) - time.monotonic()))
        print("the example exits with", example.wait(60))
        return c.json("host", "show", "host-0")["cordoned"]


finish(main)
