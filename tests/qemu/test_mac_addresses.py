"""No two guests on a bridge have one MAC address."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import Cluster
from support.real_guests import fill_with_images, own_network

MAC = "02:00:00:00:00:ab"


@pytest.fixture
def cluster(tmp_path):
    flags = ("--images", fill_with_images(tmp_path), "--bridge", "br0", "--hosts", 3)
    with own_network("br0", "192.0.2.1/24"), Cluster(*flags) as cluster:
        yield cluster


def create(cluster, name, nic, *flags, status=0):
    return cluster.run(
        "vm", "create", name, "--kernel", "kernel", "--memory", "64MiB", "--nic", nic, *flags, status=status
    )


def test_an_address_is_refused_until_the_guest_that_has_it_is_deleted(cluster):
    create(cluster, "given", f"br0,mac={MAC}")
    create(cluster, "derived", "br0")
    derived = re.search(r"(\S+) on br0", cluster.run("vm", "show", "derived").stdout)[1]
    for holder, mac in (("given", MAC.upper()), ("derived", derived)):
        refusal = create(cluster, "second", f"br0,mac={mac}", status=4).stderr
        assert f"VM {holder} has the MAC address {mac.lower()} on br0" in refusal
    cluster.run("vm", "delete", "given")
    create(cluster, "second", f"br0,mac={MAC}")


def test_only_one_of_several_guests_that_are_created_at_once_gets_it(cluster):
    def attempt(number):
        return create(cluster, f"web-{number}", f"br0,mac={MAC}", "--on", f"host-{number}", status=None).returncode

    with ThreadPoolExecutor() as pool:
        assert sorted(pool.map(attempt, range(3))) == [0, 4, 4]


def test_one_guest_cannot_have_an_address_twice(cluster):
    refusal = create(cluster, "web", f"br0,mac={MAC}", "--nic", f"br0,mac={MAC.upper()}", status=None)
    assert refusal.returncode != 0 and f"two NICs have the MAC address {MAC} on br0" in refusal.stderr
