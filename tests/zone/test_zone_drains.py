"""One drain across cells."""

import itertools

from support.cluster import SLOW, SMALL, eventually


def shares(zone, name):
    return [part["limits"]["parallel"] for part in zone.items("drain", "show", name)]


def test_one_command_empties_hosts_of_every_cell_one_vm_at_a_time(zone):
    for host in ("host-0", "host-1"):
        zone.run("vm", "create", f"of-{host}", "--count", 3, "--on", host, *SMALL)
    command = ("drain", "host-0", "host-1", "--parallel", 1, "--pause-budget", "10s")
    assert zone.run(*command, "--dry-run").stdout.count("3 of 3 VMs") == 2
    drain = zone.json(*command)
    assert drain["finished"] and zone.run("drain", "list").stdout.count(drain["name"]) == 2
    moves = zone.items("migration", "list", "--drain", drain["name"])
    spans = sorted((int(each["created_at"]), int(each["finished_at"]), each["cell"]) for each in moves)
    assert len(spans) == 6
    assert all(one[1] <= later[0] for one, later in itertools.pairwise(spans) if one[2] != later[2])
    zone.run("host", "undrain", "--drain", drain["name"])
    assert not zone.items("host", "list", "--cordoned")


def test_a_finished_cell_gives_its_share_away_and_the_limits_can_be_changed(zone):
    zone.run("vm", "create", "quick", "--count", 4, "--on", "host-0", *SMALL)
    zone.run("vm", "create", "slow", "--count", 4, "--on", "host-1", *SLOW)
    limits = ("--parallel", 4, "--at-once", "--cap", "800Mbit/s", "--deadline", "1h", "--pause-budget", "10s")
    name = zone.json("drain", "host-0", "host-1", *limits, "--no-wait")["name"]
    with zone.background("drain", "watch", name):
        eventually(lambda: shares(zone, name) == [0, 4], "the slow cell to have every place")

        def slow_part():
            return next(part for part in zone.items("drain", "show", name) if part["cell"] == "cell-1")

        eventually(lambda: slow_part()["limits"]["cap_bytes_per_s"] == "100000000", "the whole cap")
        eventually(lambda: slow_part()["vms_moving"] == 4, "all four to move")
    zone.run("drain", "set", name, "--parallel", 1, "--cap", "80Mbit/s")
    assert sorted(shares(zone, name)) == [0, 1] and slow_part()["limits"]["cap_bytes_per_s"] == "10000000"
    zone.run("drain", "cancel", name)
    zone.run("drain", "watch", name, status=1)


def test_a_drain_does_not_succeed_without_one_of_its_cells(zone):
    zone.run("vm", "create", "slow", "--on", "host-1", *SLOW)
    name = zone.json("drain", "host-0", "host-1", "--deadline", "1h", "--no-wait")["name"]
    with zone.without(1):
        assert not zone.json("drain", "show", name, status=7)["finished"]
        assert "cell-1 did not answer" in zone.run("drain", "watch", name, status=5).stderr
