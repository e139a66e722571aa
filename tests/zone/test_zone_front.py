"""baton-zone's API for lists. tests/monitoring has its web page."""

import types

import grpc
import pytest
from support.api import channel
from support.cluster import PATIENCE_S, baton, eventually
from support.store import restore
from workload.messages import generated

pb = generated("v1.zone_service")


def lister(zone, certificates=None):
    front = types.SimpleNamespace(controllers=[zone.front["api"]])
    method = channel(front, certificates or zone.front["certs"]).unary_unary(
        "/baton.v1.Zone/List", pb.ZoneListRequest.SerializeToString, pb.ZoneListResponse.FromString
    )
    return lambda **fields: method(pb.ZoneListRequest(**fields), timeout=PATIENCE_S)


def refusal(call, **fields):
    with pytest.raises(grpc.RpcError) as refused:
        call(**fields)
    return refused.value.code().name


def hosts_in(page):
    return [(part.cell, host.spec.name) for part in page.parts for host in part.hosts.hosts]


def test_a_list_has_every_cell_or_names_those_that_it_lacks(zone):
    call, hosts = lister(zone), {"page": {"size": 2}}
    first = call(hosts=hosts, max_age_ms=3000)
    last = call(hosts=hosts, page_token=first.next_page_token)
    assert sorted(hosts_in(first) + hosts_in(last)) == sorted((f"cell-{n % 2}", f"host-{n}") for n in range(6))
    assert not last.next_page_token and not last.missing_cells
    assert [part.cell for part in call(vms={"host": "host-1"}).parts] == ["cell-1"]

    with zone.without(1):
        first = call(hosts=hosts)
        assert refusal(call, hosts=hosts, require_all=True) == "UNAVAILABLE"
        assert refusal(call, vms={"host": "host-1"}) == "UNAVAILABLE"
    eventually(lambda: not call(racks={}).missing_cells, "the cell to be back")
    last = call(hosts=hosts, page_token=first.next_page_token)
    assert list(first.missing_cells) == list(last.missing_cells) == ["cell-1"]
    assert {cell for cell, _ in hosts_in(first) + hosts_in(last)} == {"cell-0"}


def test_a_cell_that_loses_the_rollout_between_two_pages_is_missing(zone, tmp_path):
    zone.cells[1].run("cluster", "backup", tmp_path / "backup")
    zone.run("rollout", "start", "kernel", "--all")
    call, hosts = lister(zone), {"rollout": "kernel", "page": {"size": 2}}
    first = call(rollout_hosts=hosts)
    restore(zone.cells[1], tmp_path / "backup")
    eventually(lambda: not call(racks={}).missing_cells, "the cell to be back")
    assert list(call(rollout_hosts=hosts, page_token=first.next_page_token).missing_cells) == ["cell-1"]


def test_bad_requests_and_other_roles_are_refused(zone):
    call = lister(zone)
    for bad in ({}, {"hosts": {}, "page_token": "!"}, {"hosts": {}, "cells": ["x"]}, {"rollouts": {"token": "a"}}):
        assert refusal(call, **bad) == "INVALID_ARGUMENT"
    assert refusal(call, vms={"host": "nowhere"}) == "NOT_FOUND"
    host = baton("certs", "--dir", zone.dir / "front/certs", "--role", "host", "h").stdout.strip()
    assert refusal(lister(zone, host), hosts={}) == "PERMISSION_DENIED"
