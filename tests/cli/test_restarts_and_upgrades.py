"""`baton vm restart` in a cluster whose programs are of several versions."""

from unittest import mock

import support.upgrade
from support.cluster import SMALL
from support.releases import needs_release, programs_of
from support.upgrade import command_line_of, upgrade_control_plane, upgrade_host


@needs_release("dec5fe2")
@needs_release("0ce8a3db")
def test_an_order_that_an_old_agent_ignored_does_not_end_the_vm_at_its_upgrade(start_cluster):
    with command_line_of(programs_of("dec5fe2")):
        cluster = start_cluster()
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    with mock.patch.object(support.upgrade, "PROGRAMS", programs_of("0ce8a3db")):
        upgrade_control_plane(cluster)
    epoch = cluster.await_state("vm", "db", "RUNNING")["epoch"]
    cluster.run("vm", "restart", "db", "--no-wait")

    upgrade_control_plane(cluster)
    cluster.await_state("vm", "db", "RUNNING")
    processes = cluster.vm_processes("host-0")
    upgrade_host(cluster, "host-0")
    # The new agent has acted on the record by the time that it confirms a write.
    cluster.run("vm", "write", "db", 1, 11)
    assert (cluster.json("vm", "show", "db")["epoch"], cluster.vm_processes("host-0")) == (epoch, processes)


@needs_release("0ce8a3db")
def test_a_vm_restarts_elsewhere_among_agents_that_cannot_be_asked_about_their_storage(start_cluster):
    with command_line_of(programs_of("0ce8a3db")):
        cluster = start_cluster()
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        cluster.run("vm", "write", "db", 1, 11)
    upgrade_control_plane(cluster)
    # This waits for the voters.
    cluster.run("vm", "create", "other", "--on", "host-1", *SMALL)
    cluster.await_state("vm", "db", "RUNNING")
    cluster.run("vm", "restart", "db", "--elsewhere")
    assert cluster.host_of("db") != "host-0" and cluster.read("db", 1) == 11
