"""`vm set web db --pause-budget 100ms --when-stuck wait` is given while web migrates from a host whose agent is frozen.
It exits with 5, and says that the change "is stored, but is pending" and "needs no other call". But nothing was ever
sent for db, which is on a sound host, and nothing says so. db keeps its old budget and its leave to be restarted, even
after web's change holds. With --control, db is named first."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet() as c:
        c.run("vm", "create", "web", "--on", "host-0", *SMALL, "--devices", 1, "--load", "25s")
        c.run("vm", "create", "db", "--on", "host-2", *SMALL, "--when-stuck", "restart")
        name = c.json("migrate", "web", "--to", "host-1", "--no-wait")["name"]
        devices = lambda: c.json("migration", "show", name).get("progress", {}).get("devices", [])
        assert wait(lambda: any(int(device["loading_for_us"]) for device in devices()), 20)
        names = ("db", "web") if CONTROL else ("web", "db")
        with c.frozen(c.program("host-0")["pid"]):
            done = c.say("vm", "set", *names, "--pause-budget", "100ms", "--when-stuck", "wait", "--timeout", "500ms")
        assert done.returncode in (0, 5)
        c.await_host("host-0", "UP")
        policies = {vm: c.json("vm", "show", vm).get("policy", {}) for vm in names}
        for vm, policy in policies.items():
            print(f"{vm}: pause budget {policy.get('pause_budget_ms')}, when stuck {policy.get('when_stuck')}")
        said = done.stderr.split("To repeat")[0]
        claims_to_be_stored = done.returncode == 0 or ("needs no other call" in said and "db" not in said)
        return claims_to_be_stored and policies["db"].get("pause_budget_ms") != 100


finish(main)
