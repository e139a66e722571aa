"""A viewer gets its share of a controller and no more, and everyone else is still served."""

import grpc
from support.api import Api
from support.certificates import issue
from support.cluster import SMALL, eventually
from workload.messages import pb


def refusal_of(watch):
    try:
        next(watch)
    except grpc.RpcError as error:
        return error.code().name, error.details()
    return None, ""


def migrate_once(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    cluster.run("migrate", "web")


def test_a_huge_filter_is_refused(cluster):
    migrate_once(cluster)
    viewer = Api(cluster, cluster.viewer)
    for count, culprit in [(1_000_000, "bytes"), (1000, "MigrationFilter.states")]:
        status, message = refusal_of(viewer.WatchMigrations(states=[pb.Migration.COMPLETED] * count))
        assert status == "INVALID_ARGUMENT" and culprit in message
    assert next(viewer.WatchMigrations(states=[pb.Migration.COMPLETED])).vm == "web"


def test_one_viewer_cannot_take_every_watch_even_over_many_connections(cluster):
    migrate_once(cluster)
    connections = [Api(cluster, cluster.viewer) for _ in range(4)]
    watches = [connection.WatchMigrations() for connection in connections for _ in range(25)]
    statuses = [refusal_of(watch)[0] for watch in watches]
    assert (statuses.count(None), statuses.count("RESOURCE_EXHAUSTED")) == (64, 36)

    other = Api(cluster, issue(cluster.dir / "certs", "viewer", "other"))
    assert next(other.WatchMigrations()).vm == "web"
    for watch in watches:
        watch.cancel()
    eventually(lambda: refusal_of(connections[0].WatchMigrations())[0] is None, "its watches to be given back")
