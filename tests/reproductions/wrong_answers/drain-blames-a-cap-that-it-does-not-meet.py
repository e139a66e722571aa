"""docs/cli.md: `baton drain show` "names what holds the drain back". The only VM of a drain of host-0 has sent its bytes, and waits for a
device's load. A second drain, of host-0 and host-1, has a cap, which host-1 alone fills. The first drain now names that cap and
host-1's rate, although lifting the cap would gain it nothing. With --control, the second drain has only host-1."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "slow", "--on", "host-0", "--memory", "1MiB", "--devices", 1, "--load", "100s")
        c.run("vm", "create", "big", "--on", "host-1", "--memory", "128MiB")
        kind = lambda drain: c.ask("drain", "show", drain).get("bottleneck", {}).get("kind")
        first = c.json("drain", "host-0", "--no-wait", "--deadline", "10m")["name"]
        assert wait(lambda: kind(first) == "DEVICE_LOADS", 30)
        hosts = ["host-1"] if CONTROL else ["host-0", "host-1"]
        second = c.json("drain", *hosts, "--no-wait", "--cap", "8Mbit/s", "--deadline", "10m")["name"]
        assert wait(lambda: kind(second) == "DRAIN_CAP", 30)
        shows = wait(lambda: kind(first) == "DRAIN_CAP", 15)
        c.say("drain", "show", first)
        return shows


finish(main)
