"""Certificates whose authority, subject or chain `baton certs` did not make. Every program has the same rule for them."""

import shutil
import subprocess

import grpc
import pytest

from support.cluster import SMALL, baton

LEAF = ("-addext", "basicConstraints=CA:FALSE")


def sign(stem, subject, *flags, by=None):
    """Writes STEM.crt and STEM.key."""
    request = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    issuer = ["-CA", f"{by}.crt", "-CAkey", f"{by}.key"] if by else []
    files = ["-keyout", f"{stem}.key", "-out", f"{stem}.crt"]
    subprocess.run([*request, "-subj", subject, *files, *issuer, *flags], check=True, capture_output=True)


def end_of(certificate):
    return subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in", certificate])


def test_a_certificate_ends_with_its_authority_and_the_operator_is_told(tmp_path):
    (tmp_path / "authorities").mkdir()
    sign(tmp_path / "authorities/cluster", "/CN=ours", "-days", "30")
    assert not baton("certs", "--dir", tmp_path, "--role", "viewer", "a", "--days", 29).stderr
    assert end_of(tmp_path / "viewer-a/tls.crt") != end_of(tmp_path / "viewer-a/ca.crt")
    assert "the authority expires on" in baton("certs", "--dir", tmp_path, "--role", "viewer", "a").stderr
    assert end_of(tmp_path / "viewer-a/tls.crt") == end_of(tmp_path / "viewer-a/ca.crt")


def test_further_fields_in_a_subject_are_ignored_everywhere(start_cluster):
    cluster = start_cluster("--hosts", 2, "--store-members", 3)
    cluster.run("down", "--keep")
    certs = cluster.dir / "certs"
    for role, names in {
        "store": ("store-0", "store-1"),
        "controller": ("controller-0",),
        "host": ("host-0",),
        "operator": ("local",),
    }.items():
        for name in names:
            flags = ("-addext", f"subjectAltName=DNS:baton-{role}", *(() if role == "store" else LEAF))
            authority = certs / "authorities" / ("store" if role == "store" else "cluster")
            sign(certs / f"{role}-{name}/tls", f"/CN={name}/O=Example, Inc./OU={role}", *flags, by=authority)
    cluster.run("up")
    cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
    cluster.run("migrate", "db", "--to", "host-1")
    assert cluster.host_of("db") == "host-1"


def test_an_intermediate_authority_is_refused_by_name_at_either_end(cluster, tmp_path):
    sign(tmp_path / "middle", "/CN=middle", by=cluster.dir / "certs/authorities/cluster")
    sign(tmp_path / "tls", "/OU=operator/CN=alice", *LEAF, by=tmp_path / "middle")
    read = lambda name: (tmp_path / name).read_bytes()
    (tmp_path / "tls.crt").write_bytes(read("tls.crt") + read("middle.crt"))
    shutil.copy(cluster.operator / "ca.crt", tmp_path)
    assert "intermediate" in cluster.run("host", "list", "--certs", tmp_path, status=2).stderr

    credentials = grpc.ssl_channel_credentials(read("ca.crt"), read("tls.key"), read("tls.crt"))
    options = [("grpc.ssl_target_name_override", "baton-controller"), ("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(cluster.controllers[0], credentials, options) as channel:
        with pytest.raises(grpc.RpcError, match="intermediate"):
            channel.unary_unary("/baton.v1.Baton/ListHosts")(b"", timeout=60)
