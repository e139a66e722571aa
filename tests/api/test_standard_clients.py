"""Clients that know nothing of Baton's code: health checks, reflection, and the example."""

import importlib.util
import subprocess
import sys
from pathlib import Path

import pytest
from google.protobuf import descriptor_pb2
from support.api import channel
from support.cluster import REPOSITORY, SMALL, environment


def standard_messages(path, directory):
    """The module for one of gRPC's own .proto files."""
    source = Path("/usr/share/grpc-proto/grpc", path)
    if not source.exists():
        pytest.skip("this needs the package grpc-proto, which Debian 13 lacks")
    subprocess.run(["protoc", f"-I{source.parent}", f"--python_out={directory}", source], check=True)
    spec = importlib.util.spec_from_file_location(source.stem, directory / f"{source.stem}_pb2.py")
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def test_the_health_check_says_serving(shared_cluster, tmp_path):
    health = standard_messages("health/v1/health.proto", tmp_path)
    reply = channel(shared_cluster, shared_cluster.viewer).unary_unary("/grpc.health.v1.Health/Check")(b"")
    assert health.HealthCheckResponse.FromString(reply).status == health.HealthCheckResponse.SERVING


def test_reflection_describes_the_api(shared_cluster, tmp_path):
    reflection = standard_messages("reflection/v1alpha/reflection.proto", tmp_path)
    request = reflection.ServerReflectionRequest
    ask = channel(shared_cluster, shared_cluster.viewer).stream_stream(
        "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
        request.SerializeToString,
        reflection.ServerReflectionResponse.FromString,
    )
    listing, described = ask(iter([request(list_services=""), request(file_containing_symbol="baton.v1.Baton")]))
    assert "baton.v1.Baton" in [service.name for service in listing.list_services_response.service]
    file = descriptor_pb2.FileDescriptorProto.FromString(described.file_descriptor_response.file_descriptor_proto[0])
    assert "StartDrain" in [method.name for method in file.service[0].method]


def test_the_example_drains_a_host_with_only_the_proto_files(cluster, tmp_path):
    cluster.run("vm", "create", "web", "--count", 2, "--on", "host-0", *SMALL)
    generate = ["protoc", f"-I{REPOSITORY}/proto", "--python_out=.", "--grpc_out=."]
    plugin = "--plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin"
    subprocess.run([*generate, plugin, *REPOSITORY.glob("proto/baton/v1/*.proto")], cwd=tmp_path, check=True)
    example = [sys.executable, REPOSITORY / "examples/drain.py", cluster.controllers[0], cluster.operator, "host-0"]
    told = subprocess.check_output(example, env=environment(PYTHONPATH=str(tmp_path)), text=True, timeout=240)
    assert told.endswith("100%  2 of 2 VMs moved\n")
    assert not cluster.json("vm", "list", "--host", "host-0")


def test_a_watch_of_health_hears_that_the_store_is_lost_and_back(cluster, tmp_path):
    health = standard_messages("health/v1/health.proto", tmp_path).HealthCheckResponse
    watch = channel(cluster, cluster.viewer).unary_stream("/grpc.health.v1.Health/Watch", None, health.FromString)
    statuses = (reply.status for reply in watch(b"", timeout=240))
    assert health.SERVING in statuses
    with cluster.paused("store-0"):
        assert health.NOT_SERVING in statuses
    assert health.SERVING in statuses
