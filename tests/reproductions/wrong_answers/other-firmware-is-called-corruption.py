"""The destination's QEMU has firmware of another size, so it rejects the guest's stream, which is intact. The migration now fails
with `checksum`, and sends the operator to check memory and network cards. With --control both have the same firmware."""

import json
import signal

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", "2") as (cluster, _):
        Guest(cluster, "db").stat()
        cluster.kill("host-1", signal.SIGTERM)
        bind = "true" if CONTROL else "mount --bind /usr/share/seabios/bios.bin /usr/share/seabios/bios-256k.bin"
        state = json.loads((cluster.dir / "cluster.json").read_text())
        command = next(each for each in state["programs"] if each["name"] == "host-1")["command"]
        command[:0] = ["/usr/bin/unshare", "--mount", "sh", "-c", f'{bind} && exec "$@"', "-"]
        (cluster.dir / "cluster.json").write_text(json.dumps(state))
        cluster.start("host-1")
        name = cluster.json("migrate", "db", "--pause-budget", "5s", "--deadline", "60s", "--no-wait")["name"]
        migration = cluster.await_state("migration", name, "COMPLETED", "FAILED")
        print(cluster.run("migration", "show", name, status=None).stdout)
        return "CHECKSUM" in migration.get("failure", {}).get("reason", "")


finish(main)
