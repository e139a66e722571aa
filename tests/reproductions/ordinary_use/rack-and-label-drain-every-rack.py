"""No fault. `baton drain --rack rack-0 --label kernel=old` reads as "the old hosts of this rack". It drains all of that rack
and the old hosts of every other rack too, and neither --help nor docs/cli.md says so. To narrow, or to refuse the pair,
would be right. With --control only --rack is given."""

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet, hosts
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 6, "--racks", 3) as c:
        c.configure(hosts(0, 2), "--label", "kernel=old")
        c.run("vm", "create", "web", "--count", 6, *SMALL)
        c.conclude("drain", "--rack", "rack-0", *(() if CONTROL else ("--label", "kernel=old")))
        beyond = [h["spec"]["name"] for h in c.json("host", "list", "--cordoned") if h["spec"]["rack"] != "rack-0"]
        print("drained outside rack-0:", beyond)
        return beyond


finish(main)
