"""A host is renamed during its maintenance in a rollout. The new name inherits the rollout's cordon, which neither `rollout done` nor the runbook's
`host uncordon NEW` lifts, and is blocked because "a worker from before the restore may have it". There was no restore. With --control it keeps its name."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within


def main():
    with Site("--hosts", 4) as site:
        site.run("rollout", "start", "kernel", "--all")
        host, lease = within(30, lambda: site.run("rollout", "next", "kernel", status=None).stdout.split())
        site.kill(host, 15)
        if not CONTROL:
            site.run("certs", "--dir", site.dir / "certs", "--role", "host", "new")
            site.set_flag(host, "--name", "new")
            site.set_flag(host, "--certs", str(site.dir / "certs/host-new"))
        site.start_only(host)
        site.await_state("host", host if CONTROL else "new", "UP")
        site.say("rollout", "done", "kernel", host, "--lease", lease)
        if not CONTROL:
            site.await_state("host", host, "UNREACHABLE")
            site.say("host", "remove", host)
            site.say("host", "uncordon", "new")
        return "restore" in site.say("rollout", "work", "kernel", "--exec", "true").stdout


finish(main)
