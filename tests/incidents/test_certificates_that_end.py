"""A connection ends when its certificate expires, is revoked, or loses its authority. Honest peers carry on."""

import contextlib
import http.client
import shutil
import ssl
import time
import urllib.request

import grpc
import pytest
from support.api import Api
from support.certificates import issue, replace, shorten
from support.cluster import SMALL, eventually
from support.store import copy_store, latest_restore, position_file, roll_store_back, stop

# Far more than the few seconds that it takes, and less than a call's own deadline.
ENDS_WITHIN_S = 60


def works(api):
    with contextlib.suppress(grpc.RpcError):
        return bool(api.ListHosts().hosts)


def hold_open(cluster, certificates, controller=0):
    """A connection, and a watch on it."""
    api = Api(cluster, certificates, controller)
    watch = api.WatchMigrations()
    assert works(api) and not watch.done()
    return api, watch


def assert_shut_out(cluster, api, watch):
    eventually(watch.done, "the watch to end", ENDS_WITHIN_S)
    assert api.refusal("FenceHost", name="host-0")[0] in ("UNAVAILABLE", "UNAUTHENTICATED")
    assert cluster.json("host", "show", "host-0")["state"] != "FENCED"


def log_of(cluster, name):
    return (cluster.dir / name / "log").read_text()


def state_of(cluster, host):
    return cluster.json("host", "show", host)["state"]


def test_an_expired_certificate_loses_its_open_connection(cluster):
    thief = shorten(issue(cluster.dir / "certs", "operator", "thief"), 10)
    assert_shut_out(cluster, *hold_open(cluster, thief))


def test_replacing_the_authority_shuts_out_only_those_who_were_not_given_a_new_certificate(start_cluster, tmp_path):
    cluster = start_cluster("--controller-count", "2")
    certs = cluster.dir / "certs"
    honest = [("controller", f"controller-{i}") for i in range(2)] + [("host", f"host-{i}") for i in range(3)]
    honest.append(("operator", "local"))
    thief = hold_open(cluster, issue(certs, "operator", "thief"))
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    runs = [host["run"] for host in cluster.json("host", "list")]
    # It serves their rack. A host that attached to the other is sent here, which is not the reconnection awaited below.
    cluster.await_metric("baton_controller_sessions 3")

    # The three steps of docs/runbook.md.
    new = {certs / f"{role}-{name}": issue(tmp_path, role, name) for role, name in honest}
    new_authority = (tmp_path / "authorities/cluster.crt").read_bytes()
    for folder in new:
        replace(folder / "ca.crt", (folder / "ca.crt").read_bytes() + new_authority)
    cluster.run("migrate", "web", "--to", "host-1")
    attached = {name: log_of(cluster, name).count('"attached"') for role, name in honest if role == "host"}
    for folder, fresh in new.items():
        for name in ("tls.key", "tls.crt"):
            replace(folder / name, (fresh / name).read_bytes())
    for name, before in attached.items():
        eventually(lambda: log_of(cluster, name).count('"attached"') > before, f"{name} to use its new certificate")
    assert not thief[1].done()
    for folder in new:
        replace(folder / "ca.crt", new_authority)

    assert_shut_out(cluster, *thief)
    cluster.managed_write("host-1", "web", 1, 11)
    assert cluster.json("migrate", "web", "--to", "host-2")["attempts"] == 1
    assert [host["run"] for host in cluster.json("host", "list")] == runs
    assert '"caller":"host:' not in log_of(cluster, "controller-0") + log_of(cluster, "controller-1")


def test_a_revocation_reaches_every_controller_and_survives_a_restart(start_cluster, tmp_path):
    cluster = start_cluster("--controller-count", "2")
    stolen = shutil.copytree(issue(cluster.dir / "certs", "operator", "alice"), tmp_path / "stolen")
    replaced = issue(cluster.dir / "certs", "operator", "alice")
    held = [hold_open(cluster, stolen, controller) for controller in range(2)]

    name = cluster.json("revoke", stolen, "--reason", "lost laptop")["name"]
    for connection in held:
        assert_shut_out(cluster, *connection)
    assert works(Api(cluster, replaced))
    [listed] = cluster.json("revocation", "list")
    assert (listed["name"], listed["reason"], listed["revoked_by"]) == (name, "lost laptop", "operator:local")
    entry = Api(cluster).ListAudit().entries[0]
    assert (entry.caller, entry.call, entry.subject) == ("operator:local", "RevokeCertificate", name)

    cluster.restart("controller-1")
    eventually(lambda: works(Api(cluster, replaced, 1)), "the controller to serve")
    assert not works(Api(cluster, stolen, 1))
    cluster.run("revocation", "lift", name)
    eventually(lambda: works(Api(cluster, stolen, 1)), "the certificate to work again")


def test_an_operator_cannot_revoke_its_own_way_in(cluster):
    for own in ("operator:local", cluster.operator, "controller:controller-0"):
        refused = cluster.run("revoke", own, status=None)
        assert refused.returncode != 0 and "would lock" in refused.stderr
    assert cluster.json("revocation", "list") == []


@pytest.mark.parametrize("revoked, peer", [("host-0", "host-1"), ("host-1", "host-0")])
def test_a_revoked_host_loses_its_stream_and_its_links(cluster, revoked, peer):
    migration = cluster.start_slow_migration("slow")["name"]
    cluster.run("revoke", cluster.dir / f"certs/host-{revoked}")
    eventually(lambda: state_of(cluster, revoked) == "UNREACHABLE", "the host to be cut off")
    eventually(lambda: f"host:{revoked}" in (cluster.dir / peer / "run/.revoked").read_text(), "its peer to know")
    eventually(lambda: "failure" in cluster.json("migration", "show", migration), "the attempt to end")

    issue(cluster.dir / "certs", "host", revoked)
    eventually(lambda: state_of(cluster, revoked) == "UP", "the host to return with a new certificate")
    cluster.managed_write("host-0", "slow", 1, 11)


def test_a_link_ends_when_its_certificate_expires_though_both_hosts_stay_attached(cluster):
    shorten(cluster.dir / "certs/host-host-0", 20)
    migration = cluster.start_slow_migration("slow")["name"]
    issue(cluster.dir / "certs", "host", "host-0")
    eventually(lambda: cluster.json("migration", "show", migration)["attempts"] > 1, "a new attempt", ENDS_WITHIN_S)
    assert state_of(cluster, "host-0") == "UP"


def test_a_rollback_is_noticed_after_the_controllers_certificate_was_renewed_and_the_old_one_expired(start_cluster):
    cluster = start_cluster("--hosts", "1")
    copy_store(cluster)
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    own = cluster.dir / "certs/controller-controller-0"

    def await_signature():
        signer = (own / "tls.crt").read_bytes()
        eventually(lambda: signer in position_file(cluster, "host-0").read_bytes(), "the host to keep the signature")

    expires_at = time.time() + 30
    shorten(own, 30)
    await_signature()
    issue(cluster.dir / "certs", "controller", "controller-0")
    await_signature()
    stop(cluster, "host-0")
    time.sleep(max(0, expires_at + 2 - time.time()))

    roll_store_back(cluster, "controller-0")
    cluster.run("up")
    eventually(lambda: latest_restore(cluster) != 0, "the rollback to be noticed")


def test_hosts_leave_a_revoked_controller(start_cluster):
    cluster = start_cluster("--controller-count", "2", "--racks", "3")
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)

    def sessions(controller):
        return metric(cluster, f"controller-{controller}", "baton_controller_sessions")

    busy = eventually(lambda: [each for each in range(2) if sessions(each)], "hosts to be counted")[0]
    Api(cluster, controller=1 - busy).RevokeCertificate(name=f"controller:controller-{busy}")
    eventually(lambda: sessions(1 - busy) == 3, "every host to move to the other controller")
    cluster.managed_write("host-0", "web", 1, 11)


def test_a_revoked_holders_pass_stops_working_on_an_open_connection(cluster):
    web_pass = cluster.json("web", "--certs", cluster.viewer)["link"].split("#pass=")[1]
    context = ssl.create_default_context(cafile=cluster.viewer / "ca.crt")
    with contextlib.closing(http.client.HTTPSConnection(cluster.flag("controller-0", "--web"), context=context)) as web:

        def status():
            web.request("GET", "/api/summary", headers={"Authorization": f"Bearer {web_pass}"})
            with web.getresponse() as response:
                response.read()
                return response.status

        assert status() == 200
        Api(cluster).RevokeCertificate(name="viewer:local")
        assert status() == 401


def metric(cluster, program, series):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{cluster.flag(program, '--metrics')}/metrics") as response:
        values = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
    return float(values.get(series, 0))


def test_the_metrics_show_a_certificate_that_expires_soon_until_it_is_replaced(cluster):
    def days_left(of):
        return metric(cluster, "controller-0", f'baton_certificate_remaining_seconds{{of="{of}"}}') / 86400

    shorten(cluster.dir / "certs/host-host-1", 3 * 86400)
    eventually(lambda: 2 < days_left("host") < 3, "the controller to see it")
    eventually(lambda: "host:host-1:" in log_of(cluster, "controller-0"), "the log to name it")
    assert metric(cluster, "host-1", 'baton_host_certificate_remaining_seconds{of="own"}') < 3 * 86400
    assert all(days_left(of) > 300 for of in ("own", "authority", "store_client", "store_authority"))
    eventually(lambda: 300 < days_left("store") < 400, "the store member's own certificate, and not the one it signed")
    issue(cluster.dir / "certs", "host", "host-1")
    eventually(lambda: days_left("host") > 300, "the controller to see the new one")
