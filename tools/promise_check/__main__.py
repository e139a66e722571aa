"""Runs a cluster under mixed load and faults, records what its clients see, and checks the promises.

Exit status: 0 every promise held; 1 one broke, and its number in promises.md is printed; 2 it could not tell.
The seed fixes every actor's choices, but not how the actors interleave. It needs root.
"""
import argparse
import json
import os
import random
import sys
import tempfile
import time
import traceback

from . import faults, guests, machines, operators, rules


def record(options):
    site = machines.Site(options.out, options.seed)
    operator = operators.Operator(site)
    site.spawn(guests.watch_processes, site)
    for host in machines.HOSTS:
        site.spawn(guests.watch_guests, site, host)
    for controller in machines.CONTROLLERS:
        site.spawn(operator.watch, controller)
    for name in guests.NAMES:
        site.spawn(guests.use_guest, site, name, True)
        site.spawn(guests.use_guest, site, name, False)
    site.spawn(operator.follow_runbook)
    site.spawn(operators.intrude, site)
    rng = site.random("first VMs")
    looks = (operator.look("ListHosts", time.monotonic()) or [] for _ in range(200))
    assert any(len(hosts) == len(machines.HOSTS) - len(site.off) for hosts in looks), "the cluster did not start"
    for _ in range(len(guests.NAMES) - 2):
        operator.create(rng)
    time.sleep(2)
    trouble = faults.Faults(site, operator, options.without)
    actors = [trouble.strike] * options.faults + [operator.work] * 3 + [trouble.lose_records]
    for storm in range(storms := max(1, round(options.seconds / options.storm))):
        site.storm_ends = time.monotonic() + options.seconds / storms
        for thread in [site.spawn(actor, site.random(f"actor {storm} {i}")) for i, actor in enumerate(actors)]:
            thread.join()
        if not trouble.lull(site.random(f"lull {storm}"), last=storm == storms - 1):
            break
    trouble.end()
    site.close()
    return not site.broken


def main():
    parser = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="by default, a new one")
    parser.add_argument("--seconds", type=float, default=60, help="of faults, in all")
    parser.add_argument("--storm", type=float, default=15, help="its seconds; all must settle after each")
    parser.add_argument("--faults", type=int, default=3, help="how many may be in force at once")
    parser.add_argument(
        "--without",
        nargs="*",
        default=[],
        help="kinds of fault to leave out",
        choices=[*faults.WEIGHTS, *faults.LOSSES, "stay_off", "lasting", "fence"],
    )
    parser.add_argument("--out", help="where record.jsonl, summary.json and the logs go")
    parser.add_argument("--recheck", action="store_true", help="only judge the record that is already in --out")
    options = parser.parse_args()
    if not options.recheck:
        assert os.geteuid() == 0, "it needs root, to make its namespaces"
        if os.getppid() != 1 or not os.environ.get("PROMISE_CHECK_INSIDE"):
            # Namespaces of its own: when this process ends, so does every node. The shell reaps orphans.
            os.environ["PROMISE_CHECK_INSIDE"] = "1"
            os.execvp(
                "unshare",
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--kill-child",
                    "--mount-proc",
                    "sh",
                    "-c",
                    '"$@"; exit $?',
                    "sh",
                    sys.executable,
                    "-m",
                    __package__,
                    *sys.argv[1:],
                ],
            )
        options.out = options.out or tempfile.mkdtemp(prefix="baton-promises-")
        print(f"Seed {options.seed}; the record and the logs go to {options.out}", flush=True)
        if not record(options):
            return 2
    with open(f"{options.out}/record.jsonl") as file:
        return rules.report([json.loads(line) for line in file], options.out)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.stdout.flush()
os._exit(status)
