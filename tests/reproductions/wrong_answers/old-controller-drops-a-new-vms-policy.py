"""During the upgrade from 0.3.0, the new command line of an upgraded machine reaches a controller that is still old.
`vm create --no-compression --when-stuck restart` succeeds, and the VM has neither, even once everything is upgraded.

It breaks "it is refused while a controller of 0.3.0 runs" (CHANGELOG.md), and "its state is never compressed" (policies.md).
The old controller drops the fields that it does not know, and the command line does not compare its answer with the request.
With --control the same command reaches the new controller.
"""

import contextlib

from rig.storages import CONTROL, quiet_cluster, say, shown
from rig.cluster import finish
from support.cluster import SMALL
from support.releases import programs_of
from support.upgrade import command_line_of, upgrade, upgrade_store

RELEASE = "76e21036"


def main():
    with contextlib.ExitStack() as stack:
        with command_line_of(programs_of(RELEASE)):
            cluster = stack.enter_context(quiet_cluster("--controller-count", 2))
        upgrade_store(cluster)
        upgrade(cluster, "controller-0", until="serving")
        through = ("--controllers", cluster.controllers[0 if CONTROL else 1], "--certs", cluster.operator)
        asked = {
            "secret": (("--no-compression",), "no_compression", True),
            "stuck": (("--when-stuck", "restart"), "when_stuck", "RESTART"),
        }
        created = [
            vm
            for vm, (flags, *_) in asked.items()
            if say(cluster, *through, "vm", "create", vm, *SMALL, *flags).returncode == 0
        ]
        upgrade(cluster, "controller-1", until="serving")
        policies = {vm: shown(cluster, "vm", vm).get("policy", {}) for vm in created}
        print("Their policies:", policies)
        return any(policy.get(asked[vm][1]) != asked[vm][2] for vm, policy in policies.items())


finish(main)
