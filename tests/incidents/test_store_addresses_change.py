"""All members are stopped, and started with another list, as docs/install.md describes."""

from support.store import (
    MEMBERS,
    assert_store_works_and_remembers,
    await_serving,
    edit_command,
    start_with_a_write,
    stop,
)


def change_flag(cluster, program, flag, change):
    old = cluster.flag(program, flag)
    edit_command(cluster, program, lambda command: [change(word) if word == old else word for word in command])


def test_every_member_moves_to_a_new_address(start_cluster):
    cluster = start_with_a_write(start_cluster)
    stop(cluster, "controller-0", *MEMBERS)
    for program, flag in [("controller-0", "--store"), *((member, "--members") for member in MEMBERS)]:
        change_flag(cluster, program, flag, lambda addresses: addresses.replace("127.0.0.1", "127.0.0.2"))
    cluster.run("up")
    await_serving(cluster, *MEMBERS)
    assert_store_works_and_remembers(cluster)

    # Each can also rejoin, through a log that still names the old addresses.
    for member in MEMBERS:
        stop(cluster, member)
        cluster.run("up")
        await_serving(cluster, member)


def test_two_members_go_on_without_a_third_that_is_gone_for_good(start_cluster):
    cluster = start_with_a_write(start_cluster)
    stop(cluster, *MEMBERS)
    edit_command(cluster, "store-2", lambda _: ["/bin/sleep", "infinity"])
    for member in MEMBERS[:2]:
        change_flag(cluster, member, "--members", lambda members: members.rpartition(",")[0])
    cluster.run("up")
    assert_store_works_and_remembers(cluster)
