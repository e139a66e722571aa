"""A real guest's source is renamed while a handover is in doubt, and the destination's agent restarts without having run the guest. The
paused copy under the new name is the only one. Until the old name is called unreachable, its note says only `baton vm end`, and that is
accepted. The guest then loses its memory. With --control the note is read once the old name is unreachable, when it offers adoption."""

import signal

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import baton
from support.real_guests import Guest, give_test_points, held


def main():
    with cluster_with_images() as (cluster, _):
        give_test_points(cluster, "host-1")
        baton("certs", "--dir", cluster.dir / "certs", "--role", "host", "renamed")
        guest = Guest(cluster, "db")
        qemus = guest.qemu_pids()
        with held(cluster, "db", "host-1", "host-1", "handover"):
            cluster.crash("host-1")
        cluster.kill("host-0", signal.SIGTERM)
        cluster.set_flag("host-0", "--name", "renamed")
        cluster.set_flag("host-0", "--certs", str(cluster.dir / "certs/host-renamed"))
        cluster.start_only("host-0", "host-1")
        if CONTROL:
            cluster.await_state("host", "host-0", "UNREACHABLE")

        notes = lambda: [vm["waiting_for"] for vm in cluster.json("vm", "list", "--state", "unrecorded")]
        [note] = wait(lambda: [each for each in notes() if "having given" in each], 30)
        print("the note:", note)
        assert guest.qemu_pids() == qemus, "it is not the only copy"
        if "vm adopt" in note:
            return False
        done = cluster.run("vm", "end", "db", "--on", "renamed", status=None)
        print("$ baton vm end db --on renamed   -> exit", done.returncode, done.stdout, done.stderr)
        return bool(wait(lambda: not guest.qemu_pids(), 10))


finish(main)
