"""One rollout across cells."""

import contextlib
import random

from support.cluster import SMALL, eventually

# Each host's maintenance lasts until the test makes a file of its name. It fails if that file says so.
PATCH = """
touch "$WORK/began-$1"
until test -e "$WORK/end-$1"; do sleep 0.05; done
test ! -s "$WORK/end-$1"
"""


def began(folder):
    return {file.name.removeprefix("began-") for file in folder.glob("began-*")}


def parts(zone):
    return {part["cell"]: part for part in zone.items("rollout", "show", "kernel")}


def states(zone):
    return {part["state"] for part in parts(zone).values()}


def cordoned(cell):
    return {host["spec"]["name"] for host in cell.json("host", "list", "--cordoned", "--timeout", "2m")}


def test_the_limit_holds_while_cells_and_the_command_die_and_return(start_zone, tmp_path):
    zone, draws = start_zone("--cells", 3, "--hosts", 12), random.Random(1)
    hosts = {f"host-{number}" for number in range(12)}
    for host in sorted(hosts):
        zone.run("vm", "create", f"of-{host}", "--on", host, *SMALL)
    command = ("rollout", "start", "kernel", "--all", "--max-hosts", "4", "--pause-budget", "10s")
    zone.run(*command)
    command += ("--lease-time", "10s", "--exec", PATCH)
    ended = set()

    def end_one(cells=range(3), held_elsewhere=0):
        def ready():
            return sorted(host for host in began(tmp_path) - ended if int(host[5:]) % 3 in cells)

        eventually(ready, "a host's maintenance to begin")
        # No host returns to service between these looks, but for those that have ended.
        out = set().union(*(cordoned(zone.cells[cell]) for cell in cells)) - ended
        assert len(out) + held_elsewhere <= 4 and len(out | began(tmp_path) - ended) <= 4
        ended.add(host := draws.choice(ready()))
        (tmp_path / f"end-{host}").touch()

    def workers(count):
        stack = contextlib.ExitStack()
        for _ in range(count):
            stack.enter_context(zone.background(*command, WORK=str(tmp_path)))
        return stack

    with workers(2):
        end_one()
    held = parts(zone)["cell-0"]["limits"]["max_hosts"]
    with zone.without(0), workers(2):
        while any(int(host[5:]) % 3 for host in hosts - ended):
            end_one(cells=(1, 2), held_elsewhere=held)
    with zone.background(*command, WORK=str(tmp_path)) as last:
        while hosts - ended:
            end_one()
        assert last.wait() == 0
    assert zone.json("rollout", "show", "kernel")["finished"]
    assert {vm["state"] for vm in zone.items("vm", "list")} == {"RUNNING"}
    assert {part["zone"]["stage"] for part in parts(zone).values()} == {"OVER"}


def test_one_place_goes_round_every_cell_though_the_first_is_blocked(zone):
    zone.cells[0].kill("host-0")
    zone.cells[0].await_state("host", "host-0", "UNREACHABLE")
    with zone.background("rollout", "start", "kernel", "--all", "--exec", "true"):
        eventually(
            lambda: zone.run("rollout", "show", "kernel", status=None).stdout.count("5 of 6 hosts done"), "the rest"
        )


def test_a_halt_in_one_cell_halts_all_until_the_zone_is_resumed(zone, tmp_path):
    command = ("rollout", "start", "kernel", "--all", "--max-hosts", "2", "--exec", PATCH)
    with zone.background(*command, WORK=str(tmp_path)) as worker:
        failing, sound = sorted(eventually(lambda: len(began(tmp_path)) == 2 and began(tmp_path), "two hosts"))
        (tmp_path / f"end-{failing}").write_text("no")
        eventually(lambda: states(zone) == {"HALTED"}, "every cell to halt")
        (tmp_path / f"end-{sound}").touch()
        assert worker.wait() == 1
    assert len(began(tmp_path)) == 2
    zone.run("rollout", "resume", "kernel")
    zone.run("rollout", "work", "kernel", "--exec", "true", status=1)
    assert sum(part["counts"]["done"] for part in parts(zone).values()) == 5


def test_failures_count_across_cells_for_workers_of_ones_own(zone):
    zone.run("rollout", "start", "kernel", "--all", "--max-hosts", 2, "--max-failures", 2)

    def take():
        return eventually(lambda: zone.run("rollout", "next", "kernel", status=None).stdout.split(), "a host")

    first, second = take(), take()
    zone.run("rollout", "fail", "kernel", first[0], "--lease", first[1])
    assert states(zone) == {"RUNNING"}
    zone.run("rollout", "fail", "kernel", second[0], "--lease", second[1])
    assert states(zone) == {"HALTED"}
    zone.run("rollout", "tend", "kernel", status=1)
    zone.run("rollout", "resume", "kernel")
    zone.run("rollout", "set", "kernel", "--max-hosts", 1)
    assert states(zone) == {"RUNNING"} and sum(part["limits"]["max_hosts"] for part in parts(zone).values()) <= 1
    zone.run("rollout", "start", "kernel", "host-0", "host-1", status=4)
    zone.run("rollout", "cancel", "kernel")
    zone.run("rollout", "next", "kernel", status=4)


def test_no_host_is_begun_until_every_cell_has_the_rollout(zone):
    zone.cells[1].run("rollout", "start", "other", "host-1")
    command = ("rollout", "start", "kernel", "--all", "--max-hosts", 2)
    assert "rollout other is not over" in zone.run(*command, status=1).stderr
    assert "no record of it: cell-1" in zone.run("rollout", "show", "kernel").stdout
    assert not cordoned(zone.cells[0])
    zone.cells[1].run("rollout", "cancel", "other")
    eventually(lambda: not cordoned(zone.cells[1]), "its host to return")
    zone.run(*command, "--exec", 'test "$BATON_CELL" = "cell-$((${BATON_HOST#host-} % 2))"')
