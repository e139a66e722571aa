"""Drains a host through Baton's API, with nothing of Baton's but its .proto files.

    protoc -I proto --python_out=. --grpc_out=. --plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin \\
        proto/baton/v1/*.proto
    PYTHONPATH=. python3 examples/drain.py CONTROLLER:PORT CERTIFICATE_DIR HOST
"""

import sys
import time
import uuid
from pathlib import Path

import grpc
from baton.v1 import api_pb2, api_pb2_grpc

OUTCOME_UNKNOWN = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)


def connect(address, certificates):
    authority, key, certificate = (Path(certificates, name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt"))
    credentials = grpc.ssl_channel_credentials(authority, key, certificate)
    # Every controller's certificate has this name, whatever its address.
    options = [("grpc.ssl_target_name_override", "baton-controller")]
    return api_pb2_grpc.BatonStub(grpc.secure_channel(address, credentials, options))


def call(method, request, tries=10):
    """Repeating a request is safe: its idempotency key makes a change happen once."""
    for tries_left in reversed(range(tries)):
        try:
            return method(request, timeout=5)
        except grpc.RpcError as error:
            if error.code() not in OUTCOME_UNKNOWN or not tries_left:
                sys.exit(f"{error.code().name}: {error.details()}")
            time.sleep(1)


def main(address, certificates, host):
    baton = connect(address, certificates)
    request = api_pb2.StartDrainRequest(selector={"hosts": [host]}, idempotency_key=str(uuid.uuid4()))
    drain = call(baton.StartDrain, request)
    while drain.state in (api_pb2.Drain.RUNNING, api_pb2.Drain.PAUSED):
        time.sleep(0.5)
        drain = call(baton.GetDrain, api_pb2.GetRequest(name=drain.name))
        print(f"{drain.percent_done:3.0f}%  {drain.vms_moved} of {drain.vms_total} VMs moved")
    for blocker in drain.blockers:
        print(f"{blocker.vm} is blocked: {blocker.failure.detail}")
    return 0 if drain.vms_moved == drain.vms_total else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
