"""Capacities and caps are stored records, which operators change while the cluster runs."""

import pytest
from support.api import Api
from support.cluster import SLOW, eventually
from workload.messages import pb

GBIT = 125_000_000
HOST_0 = {"hosts": ["host-0"]}


def rates(bandwidth):
    return bandwidth.capacity_bytes_per_s, bandwidth.cap_bytes_per_s


def link_of(api, host):
    return rates(api.GetHost(name=host).link)


def test_only_the_fields_that_are_present_change(cluster):
    api = Api(cluster)
    assert link_of(api, "host-0") == (0, 0)
    both = {"hosts": ["host-0", "host-1"]}
    assert api.SetHostBandwidth(selector=both, bandwidth={"capacity_bytes_per_s": 25 * GBIT}).names == both["hosts"]
    api.SetHostBandwidth(selector=HOST_0, bandwidth={"cap_bytes_per_s": GBIT})
    assert [link_of(api, f"host-{i}") for i in range(3)] == [(25 * GBIT, GBIT), (25 * GBIT, 0), (0, 0)]
    api.SetHostBandwidth(selector=HOST_0, bandwidth={"cap_bytes_per_s": 0})
    assert link_of(api, "host-0") == (25 * GBIT, 0)
    assert [(entry.call, entry.subject) for entry in api.ListAudit().entries] == [
        ("SetHostBandwidth", "host-0: cap unset"),
        ("SetHostBandwidth", "host-0: cap 1 Gbit/s"),
        ("SetHostBandwidth", "host-0 and 1 more: capacity 25 Gbit/s"),
        ("CreateCluster", cluster.flag("controller-0", "--cluster-id")),
    ]


def test_an_operators_capacity_overrides_the_hosts_own_and_outlasts_restarts(cluster):
    api = Api(cluster)
    api.SetHostBandwidth(selector=HOST_0, bandwidth={"capacity_bytes_per_s": 25 * GBIT})
    cluster.restart("host-0", "--link-rate", "10Gbit/s")
    eventually(lambda: api.GetHost(name="host-0").spec.link_bytes_per_s == 10 * GBIT, "the host's new run")
    cluster.restart("controller-0")
    api = Api(cluster)
    assert link_of(api, "host-0") == (25 * GBIT, 0)
    api.SetHostBandwidth(selector=HOST_0, bandwidth={"capacity_bytes_per_s": 0})
    assert link_of(api, "host-0") == (10 * GBIT, 0)


def test_a_repeated_call_does_not_undo_a_later_one(cluster):
    api = Api(cluster)
    rack = api.GetHost(name="host-0").spec.rack
    first = {"racks": [rack], "bandwidth": {"cap_bytes_per_s": GBIT}, "idempotency_key": "first"}
    api.SetRackBandwidth(**first)
    api.SetRackBandwidth(racks=[rack], bandwidth={"capacity_bytes_per_s": 40 * GBIT, "cap_bytes_per_s": 2 * GBIT})
    assert api.SetRackBandwidth(**first).names == [rack]
    assert {each.name: rates(each.uplink) for each in api.ListRacks().racks}[rack] == (40 * GBIT, 2 * GBIT)


@pytest.mark.parametrize(
    "call, fields, status, culprit",
    [
        ("SetHostBandwidth", {"selector": HOST_0}, "INVALID_ARGUMENT", "nothing to change"),
        ("SetHostBandwidth", {"selector": HOST_0, "bandwidth": {"cap_bytes_per_s": 25}}, "INVALID_ARGUMENT", "cap_"),
        (
            "SetHostBandwidth",
            {"selector": {"hosts": ["host-0", "mars"]}, "bandwidth": {"cap_bytes_per_s": GBIT}},
            "NOT_FOUND",
            "mars",
        ),
        (
            "SetRackBandwidth",
            {"racks": ["r"], "bandwidth": {"capacity_bytes_per_s": 2**63}},
            "INVALID_ARGUMENT",
            "Tbit",
        ),
        ("SetRackBandwidth", {"racks": ["moon"], "bandwidth": {"cap_bytes_per_s": GBIT}}, "NOT_FOUND", "moon"),
        ("StartDrain", {"selector": HOST_0, "limits": {"cap_bytes_per_s": 1}}, "INVALID_ARGUMENT", "cap_"),
        ("UpdateDrain", {"name": "ghost", "cap_bytes_per_s": GBIT}, "NOT_FOUND", "ghost"),
        ("UpdateDrain", {"name": "ghost", "cap_bytes_per_s": 1}, "INVALID_ARGUMENT", "cap_"),
    ],
)
def test_a_bad_rate_or_name_is_refused_and_changes_nothing(shared_cluster, call, fields, status, culprit):
    api = Api(shared_cluster)
    refusal = api.refusal(call, **fields)
    assert refusal[0] == status and culprit in refusal[1]
    assert link_of(api, "host-0") == (0, 0) and [entry.call for entry in api.ListAudit().entries] == ["CreateCluster"]


def test_the_command_line_sets_and_shows_capacities_and_caps(cluster):
    rack = cluster.json("host", "show", "host-0")["spec"]["rack"]
    cluster.run("host", "set", "--rack", rack, "--link-rate", "25Gbit/s", "--cap", "500MB/s")
    shown = cluster.run("host", "show", "host-0").stdout.split()
    assert (shown[shown.index("Link:") + 1], shown[shown.index("Cap:") + 1]) == ("25", "4")
    cluster.run("rack", "set", rack, "--uplink-rate", "100Gbit/s", "--cap", "800Mbit/s")
    row = next(line for line in cluster.run("rack", "list").stdout.splitlines() if line.startswith(rack))
    assert row.split()[2:] == ["100", "Gbit/s", "800", "Mbit/s"]


def test_a_drains_cap_can_be_changed_until_it_is_over(cluster):
    api = Api(cluster)
    cluster.run("vm", "create", "slow", "--on", "host-0", *SLOW)
    drain = cluster.json("drain", "host-0", "--cap", "2Gbit/s", "--parallel", 3, "--no-wait")["name"]
    assert "2 Gbit/s" in cluster.run("drain", "show", drain).stdout
    assert "500 Mbit/s" in cluster.run("drain", "set", drain, "--cap", "500Mbit/s").stdout
    assert api.GetDrain(name=drain).limits == pb.DrainLimits(parallel=3, cap_bytes_per_s=GBIT // 2)
    assert "Cap:" not in cluster.run("drain", "set", drain, "--cap", "0").stdout
    cluster.run("drain", "cancel", drain)
    cluster.run("drain", "set", drain, "--cap", "1Gbit/s", status=4)
