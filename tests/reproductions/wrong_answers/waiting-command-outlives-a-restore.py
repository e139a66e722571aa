"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `baton revocation lift`, `baton migrate` and
`baton drain` wait on a link that is down. Meanwhile the certificate is revoked again, the VM is migrated elsewhere, and the host is drained and
given back. The store is then restored. The revocation and the VMs' places outlive that, but when the link returns, the three commands undo them.
With --control, there is no restore, and all three are refused."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "create", "web", "--on", "host-3", *SMALL)
        c.backup("backup")
        c.run("revoke", "operator:bob", "--reason", "on leave")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        commands = (("revocation", "lift", "operator:bob"), ("migrate", "db", "--to", "host-1"), ("drain", "host-3"))
        waiting = [c.in_background(*c.via(wire.address), *words, "--timeout", "90s") for words in commands]
        time.sleep(2)
        c.run("revocation", "lift", "operator:bob")
        c.run("revoke", "operator:bob", "--reason", "stolen")
        c.run("migrate", "db", "--to", "host-2")
        c.run("drain", "host-3")
        c.run("host", "undrain", "host-3")
        c.run("migrate", "web", "--to", "host-3")
        time.sleep(2)
        if not CONTROL:
            c.restore("backup")
        c.await_vm("db", "RUNNING")
        c.await_vm("web", "RUNNING")
        time.sleep(2)
        look = lambda: (len(c.json("revocation", "list")), c.runners("db"), c.runners("web"))
        c.say("revocation", "list")
        assert look() == (1, ["host-2"], ["host-3"])
        wire.heal()
        for words, command in zip(commands, waiting):
            print(f"$ baton {' '.join(words)}\n{command.communicate(timeout=60)[0][-300:]}-> exit {command.returncode}")
        time.sleep(2)
        print("revocations, and the hosts of db and web:", look())
        return look() != (1, ["host-2"], ["host-3"])


finish(main)
