"""An operator has tried `baton up` on this machine, and now works on a real cluster with --controllers and --certs. They
back that up, but leave out --store. The command ignores the cluster that they named, copies the local one, and exits with
0. The mistake shows only when the real store is lost. With --control they give --store and --store-certs."""

import json

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as real, Fleet("--hosts", 1) as local:
        real.run("vm", "create", "db", *SMALL)
        flags = real.via(real.state()["controllers"][0])
        assert local.json(*flags, "cluster", "show")["id"] == real.state()["id"]
        if CONTROL:
            flags += tuple(
                word for flag in ("--store", "--store-certs") for word in (flag, real.flag("controller-0", flag))
            )
        done = local.say("cluster", "backup", local.top + "/backup", "--json", *flags)
        print("the cluster that was named is", real.state()["id"])
        return done.returncode == 0 and json.loads(done.stdout)["cluster"] != real.state()["id"]


finish(main)
