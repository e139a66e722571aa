"""A source host runs out of threads, as under a container's limit, while a guest with a NIC is being copied. As the pause is prepared, baton-qemu
starts a thread to ask about the tap, and nothing catches the failure. It exits, QEMU is killed, and the healthy guest boots again, without
its memory. That breaks promises 7 and 2; a failed attempt would pass. With --before the shortage precedes the migration, and it is
QEMU that aborts, when it is told to migrate. With --control the guest has no NIC. Needs root; the source's agent runs as another user, for whom the limit holds."""

import resource
import subprocess
import sys
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images
from support.real_guests import Guest, copying, own_network
from support.store import edit_command

USER = 54321
CAPS = "+net_admin,+net_raw,+dac_override"
AS_USER = [
    "/usr/bin/setpriv",
    f"--reuid={USER}",
    f"--regid={USER}",
    "--clear-groups",
    f"--inh-caps={CAPS}",
    f"--ambient-caps={CAPS}",
]


def main():
    with own_network("br0", "192.0.2.1/24"), cluster_with_images("--hosts", 2, "--bridge", "br0") as (cluster, images):
        cluster.kill("host-0")
        subprocess.run(["chmod", "-R", "a+rX", cluster.dir, images], check=True)
        subprocess.run(["chown", "-R", f"{USER}:{USER}", cluster.dir / "host-0"], check=True)
        edit_command(cluster, "host-0", lambda old: [*AS_USER, *old])
        cluster.start("host-0")
        guest = Guest(cluster, "db", *(() if CONTROL else ("--nic", "br0")))
        boot = guest.stat().boot
        processes = [*guest.qemu_pids(), *cluster.vm_processes("host-0")]

        def limit_threads(most):
            for pid in processes:
                subprocess.run([*AS_USER, "prlimit", f"--pid={pid}", f"--nproc={most}:"], capture_output=True)

        if "--before" in sys.argv:
            limit_threads(1)
            name = cluster.json("migrate", "db", "--no-wait", *PATIENT)["name"]
        else:
            with copying(cluster, "db") as name:
                limit_threads(1)
        time.sleep(10)
        limit_threads(resource.getrlimit(resource.RLIMIT_NPROC)[0])
        ended = cluster.await_state("migration", name, "COMPLETED", "FAILED")
        print("the migration is", ended["state"], "after", ended["attempts"], "attempt(s)")
        print(*(line for line in (cluster.dir / "host-0/log").open() if "process_lost" in line), sep="")
        print(cluster.run("events", "--vm", "db").stdout)
        rebooted = guest.stat().boot != boot
        print("the guest has booted again:", rebooted)
        cluster.run("vm", "stop", "db", "--force")
        return rebooted


finish(main)
