"""Cordons, and asking whether a host is safe to reboot, against a real cluster."""

import re

from support.certificates import issue
from support.cluster import SMALL, eventually


def test_undraining_leaves_another_operators_cordon_and_says_whose_it_is(cluster):
    bob = ("--certs", issue(cluster.dir / "certs", "operator", "bob"))
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("drain", "host-0")
    bobs = cluster.json(*bob, "drain", "host-0")["name"]

    told = cluster.run("host", "undrain", "host-0").stdout
    cluster.run("migrate", "web", "--to", "host-0", status=4)
    assert re.search(rf"Still cordoned:\n.*\n{bobs} +operator:bob +host-0", told) and "May take VMs" not in told
    assert "Lifted no cordon" in cluster.run("host", "undrain", "host-0", status=1).stdout
    assert "belongs to operator:bob" in cluster.run("host", "undrain", "--drain", bobs, status=4).stderr

    cluster.run("host", "undrain", "--drain", bobs, "--owner", "operator:bob")
    entry = cluster.json("audit")[0]
    assert (entry["caller"], entry["subject"]) == ("operator:local", f"{bobs} of host-0: owned by operator:bob")
    cluster.run("migrate", "web", "--to", "host-0")


def test_a_cordon_moves_nothing_and_outlasts_its_owners_drain(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("host", "cordon", "host-0", "--reason", "failing memory")
    assert cluster.host_of("web") == "host-0"
    cluster.run("drain", "host-0", "--reason", "new kernel")
    assert "operator:local (failing memory),operator:local (new kernel)" in cluster.run("host", "list").stdout

    cluster.run("host", "undrain", "host-0")
    assert re.search(r"operator:local .* failing memory\n$", cluster.run("host", "show", "host-0").stdout)
    assert "failing memory" in cluster.run("vm", "create", "db", "--on", "host-0", *SMALL, status=4).stderr
    cluster.run("host", "uncordon", "host-0")
    assert cluster.json("host", "list", "--cordoned") == []


def test_a_script_can_wait_until_a_host_is_safe_to_reboot(start_cluster):
    cluster = start_cluster("--controller-count", "2")
    cluster.run("vm", "create", "web", "--count", 2, "--on", "host-0", *SMALL, "--devices", 1, "--load", "1s")
    assert "it holds VM web-0 and 1 more" in cluster.run("host", "safe-to-reboot", "host-0", status=1).stdout
    assert "not cordoned" in cluster.run("host", "safe-to-reboot", "host-1", status=1).stdout

    cluster.run("drain", "host-0", "--no-wait")
    cluster.run("host", "safe-to-reboot", "host-0", "--wait", "2m")
    assert not cluster.vm_processes("host-0")
    cluster.run("host", "safe-to-reboot", "host-0", "host-1", status=1)
    cluster.run("host", "safe-to-reboot", "host-0", "host-typo", status=3)
    cluster.run("host", "safe-to-reboot", "--label", "no=such", status=3)

    cluster.crash("host-0")
    eventually(lambda: "unreachable" in cluster.json("host", "show", "host-0")["why_not_safe"], "it to be missed")
    cluster.run("up")
    cluster.run("host", "safe-to-reboot", "host-0", "--wait", "2m")


def test_a_drain_of_a_host_whose_agent_is_silent_does_not_succeed(cluster):
    with cluster.paused("host-0"):
        told = cluster.run("drain", "host-0", "--timeout", "3s", status=1)
    assert "host-0 is NOT safe to reboot" in told.stdout


def test_a_list_of_what_does_not_exist_says_so(cluster):
    for command in (
        "host list nosuch",
        "host list host-0 nosuch",
        "host list --rack nosuch",
        "host safe-to-reboot host-0 nosuch",
        "vm list --host nosuch",
        "migration list --host nosuch",
        "migration list --vm nosuch",
        "migration list --drain nosuch",
        "migration watch --vm nosuch",
    ):
        assert "nosuch" in cluster.run(*command.split(), status=3).stderr
    assert "labels" in cluster.run("host", "list", "--label", "kernel=nosuch", status=3).stderr
    assert cluster.json("migration", "list", "--host", "host-0") == []


def test_every_host_is_cordoned_only_by_force(cluster):
    every = [host["spec"]["name"] for host in cluster.json("host", "list")]
    for command in (("drain", *every), ("host", "cordon", *every, "--reason", "power")):
        assert "--force" in cluster.run(*command, status=4).stderr
        assert not cluster.json("host", "list", "--cordoned")
        cluster.run(*command, "--force")
        assert len(cluster.json("host", "list", "--cordoned")) == len(every)
        cluster.run("host", "uncordon", *every)


def test_labels_are_set_selected_and_removed_in_one_spelling(cluster):
    for labels in ("a=1,b=2", "a = 1, b = 2", "a=1 b=2", "a=1\r\nb=2\r\n"):
        cluster.run("host", "label", "host-0", "--set", labels)
        [host] = cluster.json("host", "list", "--label", labels)
        assert host["spec"]["labels"] == {"a": "1", "b": "2"}
        cluster.run("host", "label", "host-0", "--remove", "a b")
        assert not cluster.json("host", "show", "host-0")["spec"]["labels"]
    # As from "$A,$B". It must not swallow the flag that narrows the selection.
    cluster.run("host", "label", "--rack", "rack-0", "--set", "c=3", "--remove", ",", "--label=a=1", status=2)
