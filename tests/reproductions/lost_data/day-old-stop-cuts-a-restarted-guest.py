"""api.md: "A try that got no answer may arrive at any time", and StopVm is refused once "an operator has stopped or started the VM since".
A real guest is stopped with --force, an etag and a key, and is then started again. A day later the same stop is sent again. It should be
refused, as a Cluster.etag of that age is. It is carried out, and the running guest loses its memory. With --control 23 hours pass, not 25.

To make the time pass, a small library that is preloaded into the controller moves its steady clock forward."""

import subprocess
import time

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from rig.qemu_guests import images

LATER = r"""
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
/* std::chrono::steady_clock::now() */
long _ZNSt6chrono3_V212steady_clock3nowEv(void) {
  struct timespec now;
  const long ahead = access(getenv("LATER_IF"), F_OK) == 0 ? HOURS * 3600L : 0;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (now.tv_sec + ahead) * 1000000000L + now.tv_nsec;
}
"""


def main():
    with images() as folder, Site("--hosts", 1, "--images", folder) as site:
        library, later = site.dir / "later.so", site.dir / "later"
        compiler = ["cc", "-shared", "-fPIC", f"-DHOURS={23 if CONTROL else 25}", "-o", library, "-xc", "-"]
        subprocess.run(compiler, input=LATER, text=True, check=True)
        site.restart("controller-0", environment={"LD_PRELOAD": library, "LATER_IF": later})
        site.create_stopped_guest("db", "host-0")
        site.run("vm", "start", "db")
        stop = (
            "vm",
            "stop",
            "db",
            "--force",
            "--no-wait",
            "--idempotency-key",
            "monday",
            "--etag",
            site.json("vm", "show", "db")["etag"],
        )
        site.run(*stop)
        site.await_state("vm", "db", "STOPPED")
        time.sleep(1)
        site.run("vm", "start", "db")
        running = site.vm_processes("host-0")
        assert running
        later.touch()
        expired = within(10 if CONTROL else 40, lambda: "StartVm" not in site.run("audit", "--timeout", "30s").stdout)
        assert expired != CONTROL
        site.await_state("vm", "db", "RUNNING")
        assert site.vm_processes("host-0") == running
        assert site.say(*stop).returncode in (0, 1, 4)
        ended = within(10, lambda: site.vm_processes("host-0") != running)
        time.sleep(1)
        site.say("vm", "list")
        site.say("audit")
        return ended


finish(main)
