"""Labels as people type them are taken, with status 0, for something else. Each should be read as meant, or refused.

A comment after a label becomes part of its value, and a label within a comment is set, so the host changes pool. A key with a space
can be set, but `--remove` splits it in two, says "Changed", and leaves it. With --control each is typed cleanly.
"""

import sys

from rig.cluster import finish
from support.cluster import Cluster

CONTROL = "--control" in sys.argv


def shows():
    with Cluster() as cluster:

        def is_misread(host, meant, *changes):
            statuses = [cluster.run("host", "label", host, *change, status=None).returncode for change in changes]
            labels = cluster.json("host", "show", host)["spec"]["labels"]
            print(changes, statuses, labels)
            return not any(statuses) and labels != meant

        key = "os_version" if CONTROL else "os version"
        return any(
            [
                is_misread("host-0", {"pool": "batch"}, ("--set", "pool=batch" + ("" if CONTROL else "  # since May"))),
                is_misread(
                    "host-1", {"kernel": "6.1"}, ("--set", "kernel=6.1" + ("\n" if CONTROL else "  ") + "# pool=batch")
                ),
                is_misread("host-2", {}, ("--set", f"{key}=12"), ("--remove", key)),
            ]
        )


finish(shows)
