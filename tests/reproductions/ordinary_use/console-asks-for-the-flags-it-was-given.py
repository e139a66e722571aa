"""On an installed cluster, `baton vm console` says that there is no cluster, and asks for the flags that it was given.

Trigger: the operator names the cluster with --controllers and --certs, as docs/install.md says, and has no local one.

What happens: "there is no cluster in ~/.local/state/baton; start one with 'baton up', or name one with --dir, or with
--controllers and --certs". Every other command works with the same flags.

What should: it attaches, or names the guest's host and the --run-dir to use there.

With --control the cluster is named by --dir.
"""

import tempfile

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import baton
from support.real_guests import Guest


def shows():
    with cluster_with_images() as (cluster, _), tempfile.TemporaryDirectory() as home:
        Guest(cluster, "db")
        flags = (
            ("--dir", cluster.dir)
            if CONTROL
            else ("--controllers", ",".join(cluster.controllers), "--certs", cluster.operator)
        )
        elsewhere = {"HOME": home, "XDG_STATE_HOME": home}
        baton(*flags, "vm", "show", "db", env=elsewhere)
        done = baton(*flags, "vm", "console", "db", env=elsewhere, input="", status=None)
        print(f"It exited with {done.returncode}: {done.stderr}")
        return "there is no cluster" in done.stderr


finish(shows)
