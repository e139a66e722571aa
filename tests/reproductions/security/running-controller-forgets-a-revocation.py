"""An operator's certificate is stolen, and revoked after the backup. The store is restored as the runbook says, with the controller
left running. It knows of the revocation, and refuses the thief while the store is away. It then starts again by itself, and forgets. The
host's agent is down, so the thief can change the cluster. With --control, the backup has the revocation."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.run("certs", "--dir", c.dir + "/certs", "--role", "operator", "thief")
        as_thief = ("--certs", c.dir + "/certs/operator-thief")
        if CONTROL:
            c.run("revoke", "operator:thief")
        c.backup("backup")
        c.run("revoke", "operator:thief")
        assert wait(lambda: b"operator:thief" in c.kept_by("host-0"), 30)
        c.stop("host-0")
        c.stop("store-0")
        assert "revoked" in c.say("host", "list", *as_thief).stderr
        c.restore("backup")
        return c.say("revoke", "viewer:victim", *as_thief, "--timeout", "20s").returncode == 0


finish(main)
