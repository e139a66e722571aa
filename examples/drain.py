"""Drains a host through Baton's API, and exits with 0 only if it is then safe to reboot. It needs only the .proto files.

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

OUTCOME_UNKNOWN = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "UNKNOWN", "INTERNAL")
ANOTHER_CONTROLLER = "ABORTED"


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
            if error.code().name not in (*OUTCOME_UNKNOWN, ANOTHER_CONTROLLER) or not tries_left:
                sys.exit(f"{error.code().name}: {error.details()}")
            time.sleep(1)


def read_etag(baton):
    """The etag is from no later than this call, however long the answers take."""
    began = time.monotonic()

    def get_cluster(request, timeout):
        # The controller read its clock before its answer arrived, so the drain was decided on no earlier than this.
        decided_at = baton.GetCluster(request, timeout=timeout).now
        decided_at.ms -= int(1000 * (time.monotonic() - began)) + 1
        return baton.GetCluster(api_pb2.GetRequest(decided_at=decided_at), timeout=timeout)

    return call(get_cluster, api_pb2.GetRequest()).etag


def await_safe_to_reboot(baton, host, tries=60):
    """A moment after its last VM has left, the host's agent confirms that it is empty."""
    for _ in range(tries):
        found = call(baton.GetHost, api_pb2.GetRequest(name=host))
        if found.safe_to_reboot:
            return 0
        time.sleep(0.5)
    return f"do not reboot {host}: {found.why_not_safe}"


def main(address, certificates, host):
    baton = connect(address, certificates)
    # With the etag, a try that arrives late cannot drain a host that has been given back since.
    etag = read_etag(baton)
    request = api_pb2.StartDrainRequest(selector={"hosts": [host]}, idempotency_key=str(uuid.uuid4()), etag=etag)
    drain = call(baton.StartDrain, request)
    while drain.state in (api_pb2.Drain.RUNNING, api_pb2.Drain.PAUSED):
        time.sleep(0.5)
        drain = call(baton.GetDrain, api_pb2.GetRequest(name=drain.name))
        print(f"{drain.percent_done:3.0f}%  {drain.vms_moved} of {drain.vms_total} VMs moved")
    for blocker in drain.blockers:
        print(f"{blocker.vm} is blocked: {blocker.failure.detail}")
    if drain.state != api_pb2.Drain.FINISHED:
        return f"the drain is {api_pb2.Drain.State.Name(drain.state)}; do not reboot {host}"
    return await_safe_to_reboot(baton, host)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
