"""One command line over the cells of a zone."""

import json

import pytest
from support.cluster import SMALL, baton


def cells_of(items):
    return {each.get("name") or each["spec"]["name"]: each["cell"] for each in items}


def test_racks_are_dealt_round_the_cells(start_zone):
    zone = start_zone("--cells", 2, "--racks", 3, "--hosts", 3)
    assert cells_of(zone.items("rack", "list")) == {"rack-0": "cell-0", "rack-1": "cell-1", "rack-2": "cell-0"}
    dealt = zone.json("zone", "deal", "rack-2", "a", "b", "c")
    assert [each["cell"] for each in dealt] == ["cell-0", "cell-1", "cell-0", "cell-1"]
    assert [each["hosts"] for each in zone.items("zone", "show")] == [2, 1]
    zone.run("down")
    assert not zone.dir.exists() and not zone.processes()


def test_a_command_goes_to_the_cell_that_has_what_it_names(zone):
    zone.run("vm", "create", "web", "--on", "host-0", *SMALL)
    zone.run("vm", "create", "db", "--cell", "cell-1", *SMALL)
    assert cells_of(zone.items("vm", "list")) == {"web": "cell-0", "db": "cell-1"}
    zone.run("vm", "write", "db", 1, 42)
    assert zone.json("migrate", "db")["cell"] == "cell-1"
    assert zone.read("db", 1) == 42
    assert "stays in its own" in zone.run("migrate", "db", "--to", "host-0", status=4).stderr
    assert "--cell" in zone.run("vm", "create", "anywhere", status=2).stderr
    zone.run("vm", "show", "nobody", status=3)
    zone.run("host", "list", "host-0", "nowhere", status=3)
    zone.run("vm", "list", "--cell", "cell-7", status=3)

    zone.run("vm", "create", "web", "--cell", "cell-1", status=4)
    zone.cells[1].run("vm", "create", "web", *SMALL)
    assert "each have a VM named web" in zone.run("vm", "delete", "web", status=4).stderr
    assert len(zone.items("vm", "list")) == 3


def test_a_selection_of_hosts_may_span_cells(zone):
    zone.run("host", "label", "host-0", "host-1", "--set", "kernel=old")
    zone.run("host", "cordon", "host-0", "host-3", "--label", "kernel=old", "--reason", "test", status=3)
    zone.run("host", "safe-to-reboot", "--label", "kernel=old", status=1)
    zone.run("host", "cordon", "--label", "kernel=old", "--reason", "test")
    assert cells_of(zone.items("host", "list", "--cordoned")) == {"host-0": "cell-0", "host-1": "cell-1"}
    zone.run("host", "safe-to-reboot", "host-0", "host-1", "--wait", "2m")
    zone.run("host", "uncordon", "host-0", "host-1")
    assert not zone.items("host", "list", "--cordoned")


def test_an_answer_that_lacks_a_cell_says_so_and_nothing_is_changed_on_a_guess(zone):
    zone.run("vm", "create", "web", "--on", "host-0", *SMALL)
    with zone.without(1):
        listed = zone.run("--json", "host", "list", status=7)
        answer = json.loads(listed.stdout)
        assert set(cells_of(answer["items"]).values()) == {"cell-0"}
        assert [each["cell"] for each in answer["missing_cells"]] == ["cell-1"]
        assert "cell cell-1 did not answer" in listed.stderr
        zone.run("vm", "list", "--host", "host-1", status=5)
        assert "--cell cell-0" in zone.run("vm", "delete", "web", status=5).stderr
        zone.run("host", "safe-to-reboot", "--rack", "rack-0", status=5)
        zone.run("migrate", "web", "--cell", "cell-0")
    assert zone.json("host", "list")["missing_cells"] == []


def test_a_cluster_is_a_zone_of_one_cell(cluster, tmp_path):
    file = tmp_path / "zone.toml"
    file.write_text(f"[cells.a]\ncontrollers = {cluster.controllers}\ncerts = '{cluster.operator}'\n")
    assert baton("--zone", file, "host", "list").stdout == cluster.run("host", "list").stdout
    baton("--zone", file, "drain", "host-0")
    assert (
        "--store" in baton("--zone", file, "--dir", cluster.dir, "cluster", "backup", tmp_path / "b", status=2).stderr
    )


@pytest.mark.parametrize(
    "text, message",
    [
        ("", "no table named"),
        ("[cells.a", "line 1"),
        ("[cell.a]", "only tables named"),
        ("[cells.a]", "needs its controllers"),
        ("[cells.a]\ncontrollers = 'x:1'", "line 2"),
        ("[cells.a]\ncontrollers = ['x']", "line 2"),
        ("[cells.a]\ncontrolers = []", "'controlers'"),
        ("[cells.'a/b']\ncontrollers = ['127.0.0.1:1']", "name"),
        ("cells.a.controllers = ['127.0.0.1:1']\ncells.b.controllers = ['127.0.0.1:1']", "in cell a too"),
        ("cells.a.controllers = ['127.0.0.1:1']", "--certs"),
    ],
)
def test_a_bad_description_exits_2_and_says_what_is_wrong(tmp_path, text, message):
    (tmp_path / "zone.toml").write_text(text)
    assert message in baton("--zone", tmp_path / "zone.toml", "host", "list", status=2).stderr
