"""`rollout done` for a failed host ends the halt, with no `resume`, no word of it and no event. A worker that is still running then
takes further hosts. rollouts.md: a halted rollout "begins no host, and gives none to a worker, until `rollout resume`".

Trigger: the operator repairs the host that the command broke, and returns it to service. With --control the host is left as it is."""

from rig.workers import CONTROL, PATCH, Site
from rig.cluster import finish, wait


def main():
    with Site("--hosts", 4) as c:
        c.background("rollout", "start", "k", "--all", "--max-hosts", 2, "--exec", PATCH)
        assert wait(lambda: len(c.begun()) == 2, 60)
        broken = c.begun()[0]
        c.end(broken, "the new kernel does not boot")
        assert wait(lambda: c.json("rollout", "show", "k")["state"] == "HALTED", 30)
        before = c.begun()
        if not CONTROL:
            c.must("rollout", "done", "k", broken)
        wait(lambda: c.begun() != before, 8)
        c.say("rollout", "show", "k")
        print("Begun since the halt:", c.begun()[len(before) :])
        return c.begun() != before


finish(main)
