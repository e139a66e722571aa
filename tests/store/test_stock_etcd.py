"""Controllers on three members of Debian's etcd, set up as another team might: with default limits, certificates from
its own authority, and another tenant that writes and compacts."""

import base64
import contextlib
import json
import shutil
import subprocess
import threading

import pytest
from support.cluster import SMALL, eventually
from support.store import edit_command, logged, stop
from reproductions.rig.ports import free_port

PREFIX = "/teams/baton/"
CONTROLLERS = ("controller-0", "controller-1")
HOSTS = ("host-0", "host-1", "host-2")


class StockEtcd:
    """`security` is "plaintext", "tls", or "client certificates", which also limits Baton's user to its prefix."""

    def __init__(self, directory, security):
        self.dir, self.security = directory, security
        self.issue("ca")
        for name in ("server", "baton", "root"):
            self.issue(name, "-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "subjectAltName=DNS:localhost")
        ports = [free_port() for _ in range(6)]
        self.addresses = [f"localhost:{port}" for port in ports[:3]]
        scheme = "http" if security == "plaintext" else "https"
        self.urls = [f"{scheme}://{address}" for address in self.addresses]
        self.peers = [f"http://127.0.0.1:{port}" for port in ports[3:]]
        self.members = [self.start(i) for i in range(3)]

    def issue(self, name, *flags):
        request = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}".split()
        files = ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run([*request, *files, *flags], cwd=self.dir, check=True, capture_output=True)

    def start(self, i):
        command = [
            "etcd",
            f"--name=m{i}",
            f"--listen-client-urls={self.urls[i]}",
            f"--listen-peer-urls={self.peers[i]}",
        ]
        command += [f"--advertise-client-urls={self.urls[i]}", f"--initial-advertise-peer-urls={self.peers[i]}"]
        command += ["--initial-cluster=" + ",".join(f"m{n}={url}" for n, url in enumerate(self.peers))]
        if self.security != "plaintext":
            command += ["--cert-file=server.crt", "--key-file=server.key"]
        if self.security == "client certificates":
            command += ["--client-cert-auth", "--trusted-ca-file=ca.crt"]
        with open(self.dir / f"m{i}.log", "ab") as log:
            return subprocess.Popen(command, cwd=self.dir, env={"PATH": "/usr/bin"}, stderr=log)

    def ctl(self, *arguments, urls=None):
        """What etcdctl prints, or None if it fails."""
        command = ["etcdctl", "--endpoints=" + ",".join(urls or self.urls), *arguments]
        if self.security != "plaintext":
            command += ["--cacert=ca.crt", "--cert=root.crt", "--key=root.key"]
        done = subprocess.run(command, cwd=self.dir, env={"PATH": "/usr/bin"}, capture_output=True, text=True)
        return done.stdout if done.returncode == 0 else None

    def limit_baton_to_its_prefix(self):
        for user in ("root", "baton"):
            for step in (f"user add {user}:unused", f"role add {user}", f"user grant-role {user} {user}"):
                assert self.ctl(*step.split())
        assert self.ctl("role", "grant-permission", "baton", "--prefix", "readwrite", PREFIX)
        assert self.ctl("auth", "enable")

    def controller_flags(self):
        flags = ["--store", ",".join(self.addresses), "--etcd-prefix", PREFIX]
        flags += ["--etcd-insecure"] if self.security == "plaintext" else ["--etcd-ca", self.dir / "ca.crt"]
        if self.security == "client certificates":
            flags += ["--etcd-cert", self.dir / "baton.crt", "--etcd-key", self.dir / "baton.key"]
        return flags

    def leader(self):
        for member, url in zip(self.members, self.urls):
            status = json.loads(self.ctl("endpoint", "status", "-w", "json", urls=[url]))[0]["Status"]
            if status["leader"] == status["header"]["member_id"]:
                return member
        return None


@pytest.fixture(params=["plaintext", "tls", "client certificates"])
def etcd(request, tmp_path):
    etcd = StockEtcd(tmp_path, request.param)
    try:
        eventually(lambda: etcd.ctl("put", "/teams/other/kept", "theirs"), "etcd to start")
        if request.param == "client certificates":
            etcd.limit_baton_to_its_prefix()
        yield etcd
    finally:
        for member in etcd.members:
            member.kill()
            member.wait()


@contextlib.contextmanager
def another_tenant(etcd):
    done = threading.Event()

    def write():
        while not done.wait(0.05):
            etcd.ctl("put", "/teams/other/busy", "theirs")

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield
    finally:
        done.set()
        writer.join()


def move_to(etcd, cluster):
    """Makes a cluster from `baton up` a new one, whose controllers use this etcd."""

    def use_etcd(command):
        own = {
            i + offset for i, word in enumerate(command) if word in ("--store", "--store-certs") for offset in (0, 1)
        }
        return [word for i, word in enumerate(command) if i not in own] + etcd.controller_flags()

    stop(cluster, *HOSTS, *CONTROLLERS, "store-0")
    for host in HOSTS:
        shutil.rmtree(cluster.dir / host / "data")
    for controller in CONTROLLERS:
        edit_command(cluster, controller, use_etcd)
    state = json.loads((cluster.dir / "cluster.json").read_text())
    state["programs"] = [program for program in state["programs"] if program["name"] != "store-0"]
    state["runs"] = dict.fromkeys(HOSTS, 0)
    (cluster.dir / "cluster.json").write_text(json.dumps(state))
    cluster.run("up")


def test_a_drain_and_a_recovery_outlive_the_leader(etcd, start_cluster):
    cluster = start_cluster("--controller-count", "2")
    vms = [f"db-{i}" for i in range(4)]
    with another_tenant(etcd):
        move_to(etcd, cluster)
        cluster.run("vm", "create", "db", "--count", len(vms), "--on", "host-0", *SMALL)
        for value, vm in enumerate(vms):
            cluster.run("vm", "write", vm, 1, value)
        leader = eventually(etcd.leader, "a leader")
        cluster.run("drain", "host-0", "--no-wait")
        leader.kill()
        eventually(lambda: "host-0" not in map(cluster.host_of, vms), "the drain to move every VM")

        written = eventually(lambda: etcd.ctl("put", "/teams/other/busy", "theirs", "-w", "json"), "a write")
        assert etcd.ctl("compact", str(json.loads(written)["header"]["revision"]))
        for host in HOSTS[1:]:
            cluster.crash(host)
        cluster.run("up")
        for value, vm in enumerate(vms):
            assert cluster.run("vm", "read", vm, 1, "--timeout", "2m").stdout == f"{value}\n"

    keys = etcd.ctl("get", "", "--from-key", "--keys-only").split()
    assert [key for key in keys if not key.startswith(PREFIX)] == ["/teams/other/busy", "/teams/other/kept"]
    assert not any(logged(cluster, controller, "the watch skipped") for controller in CONTROLLERS)


@pytest.mark.parametrize("etcd", ["client certificates"], indirect=True)
def test_a_backup_restores_batons_keys_and_no_others(etcd, start_cluster, tmp_path):
    cluster = start_cluster("--controller-count", "2")
    move_to(etcd, cluster)
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("cluster", "backup", tmp_path / "backup", *etcd.controller_flags())
    assert b"theirs" not in (tmp_path / "backup").read_bytes()
    cluster.run("migrate", "db", "--to", "host-1")

    assert etcd.ctl("del", "--prefix", PREFIX)
    cluster.run("cluster", "restore", tmp_path / "backup", *etcd.controller_flags())
    eventually(
        lambda: cluster.json("vm", "show", "db", "--timeout", "2m")["host"] == "host-1", "the record to be right"
    )
    cluster.managed_write("host-1", "db", 1, 1)
    assert "theirs" in etcd.ctl("get", "/teams/other/kept")


@pytest.mark.parametrize("etcd", ["plaintext"], indirect=True)
def test_a_change_with_too_many_operations_is_refused_with_the_limit(etcd, start_cluster):
    cluster = start_cluster("--controller-count", "2")
    move_to(etcd, cluster)
    # Records of hosts that never attach.
    record = base64.b64decode(
        json.loads(etcd.ctl("get", PREFIX + "state/host/host-0", "-w", "json"))["kvs"][0]["value"]
    )
    names = [f"h-{number:04}" for number in range(125)]
    for name in names:
        put = ["etcdctl", "--endpoints", etcd.urls[0], "put", PREFIX + "state/host/" + name]
        subprocess.run(
            put,
            input=record.replace(b"host-0", name.encode()),
            env={"PATH": "/usr/bin"},
            check=True,
            capture_output=True,
        )

    # In a shared etcd Baton counts only its own writes, so until its next one these look like the store's future.
    def newest_key():
        keys = json.loads(etcd.ctl("get", PREFIX, "--prefix", "--keys-only", "-w", "json"))["kvs"]
        return max(keys, key=lambda key: key["mod_revision"])

    eventually(lambda: newest_key()["version"] > 1, "a controller to write")
    cluster.run("host", "set", *names[:124], "--cap", "1Gbit/s")
    refusal = cluster.run("host", "set", *names, "--cap", "2Gbit/s", status=2).stderr
    assert "128 operations" in refusal and "124 hosts" in refusal
