"""The audit trail is to have every change that was accepted, with its caller. The call that created the cluster is not in it."""

from rig.cluster import finish
from rig.lost_records import Fleet


def main():
    with Fleet("--hosts", 1) as c:
        c.run("host", "cordon", "host-0", "--reason", "repairs")
        calls = [entry["call"] for entry in c.json("audit")]
        assert "CordonHosts" in calls
        return "CreateCluster" not in calls


finish(main)
