"""1,000 malformed or unauthorised requests, sent during drains, are all refused and disturb no migration."""

import itertools

from support.api import Api
from support.cluster import SMALL, eventually
from workload.messages import pb

from .hostile import Attacker

REQUESTS = 1000
VMS = 6


def migrations_under_way(api, drain):
    """Yields one of them after another, for as long as the drain runs."""
    for turn in itertools.count():
        running = api.ListMigrations(filter={"drain": drain, "states": ["RUNNING"]}).migrations
        if running:
            yield api.GetMigration(name=running[turn % len(running)].name)
        elif api.GetDrain(name=drain).state != pb.Drain.RUNNING:
            return


def test_hostile_requests_during_a_drain_are_refused_and_disturb_no_migration(start_cluster, tmp_path):
    cluster = start_cluster("--hosts", "2")
    busy = ("--dirty", "1MiB/s", "--devices", 2, "--load", "2s")
    cluster.run("vm", "create", "web", "--count", VMS, "--on", "host-0", *SMALL, *busy)
    cluster.run("vm", "write", "web-0", 1, 11)
    api, attacker = Api(cluster), Attacker(cluster, tmp_path)
    runs = [host.run for host in api.ListHosts().hosts]
    attacks = itertools.cycle(attacker.attacks())

    # The VMs go back and forth until enough has been sent, however slow the machine.
    sent = drains = 0
    while sent < REQUESTS:
        host = {"hosts": [f"host-{drains % 2}"]}
        drain = api.StartDrain(selector=host, settings={"pause_budget_ms": 10_000}).name
        for migration in migrations_under_way(api, drain):
            next(attacks)(migration)
            sent += 1
            if sent % 10 == 0:
                attacker.meddle(migration)
        api.UndrainHosts(selector=host)
        drains += 1

    migrations = api.ListMigrations(page={"size": 1000}).migrations
    assert [(each.state, each.attempts) for each in migrations] == [(pb.Migration.COMPLETED, 1)] * VMS * drains
    assert [(host.spec.name, host.state, host.run) for host in api.ListHosts().hosts] == [
        ("host-0", pb.Host.UP, runs[0]),
        ("host-1", pb.Host.UP, runs[1]),
    ]
    calls = [entry.call for entry in api.ListAudit(size=1000).entries]
    assert calls.count("CreateCluster") <= 1
    assert set(calls) <= {
        "CreateCluster",
        "CreateVm",
        "CreateVms",
        "StartDrain",
        "UndrainHosts",
    }
    assert cluster.run("vm", "read", "web-0", 1).stdout == "11\n"
    eventually(lambda: len(cluster.vm_processes()) == 3 * VMS, "only the VMs' own processes to be left")
