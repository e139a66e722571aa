"""A bare gRPC client, which repeats nothing and hides nothing. It reads a change's etag first, unless it is given one."""

import contextlib
from pathlib import Path

import grpc
import pytest
from workload.messages import class_of, pb

from .cluster import PATIENCE_S

_SERVICE = pb.DESCRIPTOR.services_by_name["Baton"]
CALLS = [method.name for method in _SERVICE.methods]
READS = [name for name in CALLS if name.startswith(("Get", "List", "Watch"))]
CHANGES = [name for name in CALLS if name not in READS]
# What these quote is for the test to choose.
_NOT_DATED = (
    "CreateCluster",
    "DeleteVm",
    "FenceHost",
    "FenceHosts",
    "RemoveHost",
    "RecoverVms",
    "AdoptVm",
    "EndUnrecordedVm",
    "OpenConsole",
    "UseConsole",
)
# For hosts and for other controllers, on the same port.
ATTACH, TELL = "/baton.cluster.Cluster/Attach", "/baton.cluster.Colleague/Tell"


def channel(cluster, certificates=None, controller=0):
    files = [Path(certificates or cluster.operator, name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
    options = [
        ("grpc.ssl_target_name_override", "baton-controller"),
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.enable_http_proxy", 0),
    ]
    return grpc.secure_channel(cluster.controllers[controller], grpc.ssl_channel_credentials(*files), options)


class Api:
    """`api.GetVm(name="web")` builds the request from its fields, and makes the call."""

    def __init__(self, *arguments, **options):
        self.channel = channel(*arguments, **options)

    def __getattr__(self, name):
        described = _SERVICE.methods_by_name[name]
        request, response = class_of(described.input_type), class_of(described.output_type)
        connect = self.channel.unary_stream if name.startswith("Watch") else self.channel.unary_unary
        method = connect(f"/baton.v1.Baton/{name}", request.SerializeToString, response.FromString)
        return lambda **fields: method(self._dated(name, request(**fields), "etag" in fields), timeout=PATIENCE_S)

    def _dated(self, name, request, has_etag):
        if has_etag or name in READS or name in _NOT_DATED or name == "RenewRolloutLease":
            return request
        # If the read is refused, the change should be too, and that is the answer that a test wants.
        with contextlib.suppress(grpc.RpcError):
            etag = (self.GetVm(name=request.vm) if name == "StartMigration" else self.GetCluster()).etag
            for each in request.vms if name == "CreateVms" else [request]:
                each.etag = etag
        return request

    def refusal(self, name, /, **fields):
        """The name of the status of a call that must fail, and its message."""
        with pytest.raises(grpc.RpcError) as refused:
            getattr(self, name)(**fields)
        return refused.value.code().name, refused.value.details()

    def everything(self):
        """All that a call could change, without what changes by itself."""
        return {
            "hosts": [(host.spec.name, host.state, host.cordoned, host.vms) for host in self.ListHosts().hosts],
            "vms": [(vm.name, vm.spec, vm.host, vm.epoch, vm.migration) for vm in self.ListVms().vms],
            "migrations": [(each.name, each.state, each.settings) for each in self.ListMigrations().migrations],
            "drains": [(drain.name, drain.state) for drain in self.ListDrains().drains],
        }
