"""Runs a cluster under every kind of request and many faults, records what clients see, and checks the promises.

Exit status: 0 every rule held; 1 one broke; 2 it could not tell. It needs root, and namespaces of its own (README.md).
The seed fixes each actor's choices, but not how the actors interleave.
"""
import argparse
import os
import sys
import time
import traceback
from time import monotonic as now

from . import faults, guests, operators, real
from .api import Api
from .site import CONTROLLERS, HOSTS, MIX, STORE, TOP, Site

SETTLES_WITHIN, WITH_A_PENDING_CUT = 60, 200
FENCING = {"wait_ms": 3000, "max_cuts": 2, "period_ms": 40000}


def unsettled(site, api, rng):
    kinds = ("vms", "migrations", "drains", "rollouts", "hosts")
    seen = {kind: api.snapshot(rng.choice(CONTROLLERS), kind) for kind in kinds}
    if None in seen.values():
        return ["no answer"]
    left = [vm for vm in seen["vms"] if vm["state"] != "RUNNING"]
    left += [host for host in seen["hosts"] if host["state"] != "UP" or "reserved_slots" in host or "cordons" in host]
    left += operators.unfinished(seen["migrations"] + seen["drains"] + seen["rollouts"])
    wanted = {(vm["name"], vm.get("host"), "running") for vm in seen["vms"]}
    return left + sorted(wanted ^ {(c["vm"], c["host"], c.get("state", "")) for c in site.find()}, key=str)


def read_everything(site):
    real.read_everything(site)
    for copy in [copy for copy in site.find(state="running") if copy["vm"] in guests.NAMES]:
        for slot in range(guests.SLOTS):
            guests.use(site, copy, f"read {slot}", 3)
        site.note("probe", vm=copy["vm"], ok=guests.use(site, copy, f"write 0 {next(guests.VALUES)}", 10))


def settle(site, api, people, rng):
    began, pending = now(), False
    while left := unsettled(site, api, rng):
        pending |= any(host.get("power", {}).get("cut_pending") for host in api.look("hosts"))
        if now() > began + (WITH_A_PENDING_CUT if pending else SETTLES_WITHIN):
            break
        people.tidy(rng)
        for vm in api.look("vms") if "restores" in MIX and now() > began + 12 else []:  # The runbook's "A VM was being handed over".
            if vm["state"] == "UNRECORDED" and "having given the VM up" in vm.get("waiting_for", ""):
                site.baton(*vm["waiting_for"].split("`")[1].split()[1:], "--etag", vm["etag"])
        time.sleep(1)
    site.note("settled", t0=began, left=left, load=os.getloadavg()[0])
    read_everything(site)
    return not left


def restore_in_storms(site, api, people, trouble, rng):
    """Backups and restores amid moves, broken links and dying agents. Nothing ends a VM, so all must run on."""
    site.note("restoring", stormy=True)
    people.without = "create create_real delete restart stop start repeat label".split()
    trouble.without = "power_off kill_vm blackout rack silence retire freeze freeze_vm fence storage".split()
    people.held.clear()
    for i in range(5):
        site.storm_ends = now() + 99
        threads = [site.spawn(a, site.random(f"late {i} {n}")) for n, a in enumerate([trouble.strike] * 3 + [people.work] * 5)]
        time.sleep(5)
        if site.baton("cluster", "backup", f"{TOP}/backup-{i}", *STORE) == 0:
            time.sleep(rng.choice([0, 2, 8]))
            with trouble.locks["store-0"], trouble.locks["store-1"], trouble.locks["store-2"]:
                trouble.restore(f"{TOP}/backup-{i}")
        site.storm_ends = now() + 6
        for thread in threads:
            thread.join()
        if not settle(site, api, people, rng):
            break


def record(options):
    site = Site(options.out, options.seed, options.fuse)
    api, rng = Api(site), site.random("main")
    people, trouble = operators.Operators(site, api, options.without), faults.Faults(site, api, options.without)
    people.faults = trouble
    site.spawn(guests.watch_processes, site)
    site.spawn(trouble.serve_outlets)
    looks = (time.sleep(0.3) or api.snapshot(CONTROLLERS[0], "hosts") or [] for _ in range(200))
    assert any(len(hosts) == len(HOSTS) for hosts in looks), "the cluster did not start"
    if "power" not in options.without:
        outlet = lambda host: {"agent": "fence_outlet", "options": {"ip": "127.0.0.1", "plug": host}, "trusted": True}
        hosts = [{"name": host, "methods": [{"devices": [outlet(host)]}]} for host in HOSTS[1:]]
        api.change(rng, "operator-ann", "SetPowerDevices", hosts=hosts)
        api.change(rng, "operator-ann", "SetFencing", policy=FENCING)
    for host in HOSTS:
        site.spawn(guests.watch_guests, site, host)
    for i, controller in enumerate(CONTROLLERS):
        site.spawn(api.take_snapshots, controller)
        site.spawn(api.follow_events, site.random(f"events {i}"), i)
    for i in range(6):
        site.spawn(guests.client, site, site.random(f"client {i}"))
    site.spawn(api.turn_pages, site.random("pages"))
    site.spawn(api.follow_migrations, site.random("watch"))
    for _ in guests.NAMES[2:]:
        method, request = people.create(rng)
        api.change(rng, "operator-ann", method, **request)
        api.snapshot(CONTROLLERS[0], "vms")
    site.spawn(real.follow_history, site)
    for name in real.NAMES if "create_real" not in options.without else []:
        api.change(rng, "operator-ann", "CreateVm", **people.create_real(rng)[1])
        api.snapshot(CONTROLLERS[0], "vms")
        site.spawn(real.client, site, site.random(name), name)
    time.sleep(5)
    actors = [trouble.strike] * options.faults + [people.work] * options.operators
    if "rollouts" not in options.without:
        actors += [people.run_rollouts] + [lambda rng, i=i: people.worker(rng, f"worker-{i}") for i in range(3)]
    storms, backup = max(1, round(options.seconds / options.storm)), f"{TOP}/backup"
    for storm in range(storms):
        site.storm_ends = now() + options.seconds / storms
        threads = [site.spawn(actor, site.random(f"actor {storm} {i}")) for i, actor in enumerate(actors)]
        if storm == storms - 1 and "restore" not in options.without:
            time.sleep(max(0, site.storm_ends - now() - 6))
            site.baton("cluster", "backup", backup, *STORE)
        for thread in threads:
            thread.join()
        if not (calm := settle(site, api, people, rng)):
            break
    time.sleep(2)
    site.note("last_look")
    for kind in ("vms", "hosts", "migrations", "drains", "rollouts", "audit", "events"):
        field = kind.replace("audit", "entries")
        assert any(api.whole(rng, f"List{kind.title()}", field, 1000) is not None for _ in range(5)), "no last look"
    if calm and "restores" in MIX:
        restore_in_storms(site, api, people, trouble, rng)
    elif calm and os.path.exists(backup):
        trouble.restore(backup)
        time.sleep(8)
        for change in rng.sample(people.sent[-60:], min(25, len(people.sent[-60:]))) + people.held:
            api.send(rng, change, 3)
        time.sleep(3)
        unsettled(site, api, rng)
    site.close()
    return not site.broken


def main():
    parser = argparse.ArgumentParser(prog="recorder", description=__doc__)
    parser.add_argument("--out", required=True, help="where record.jsonl, verdict.json and the logs go")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=80, help="of load and faults, in all")
    parser.add_argument("--storm", type=float, default=40, help="its seconds; all must settle after each")
    parser.add_argument("--faults", type=int, default=2, help="how many may be in force at once")
    parser.add_argument("--operators", type=int, default=3)
    kinds = [*faults.WEIGHTS, *operators.WEIGHTS, "fence", "power", "rollouts", "reboot", "pool", "restore"]
    parser.add_argument("--without", nargs="*", default=[], choices=kinds, help="faults and requests to leave out")
    parser.add_argument("--fuse", action="store_true", help="each host mounts the storage through its own bindfs")
    parser.add_argument("--recheck", action="store_true", help="only judge the record that is in --out")
    options = parser.parse_args()
    if not options.recheck:
        assert os.getpid() < 100 and len(open("/proc/net/dev").readlines()) < 12, "it needs namespaces of its own"
        if not record(options):
            return 2
    from . import data_rules, more_rules, rules  # noqa: F401

    return rules.report(options.out)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.stdout.flush()
os._exit(status)
