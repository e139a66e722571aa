"""Calls the API on any controller, as badly behaved as the documents allow, and records every try."""

import asyncio
import itertools
import time
from pathlib import Path

import grpc
from google.protobuf.json_format import MessageToDict, ParseDict
from workload.messages import pb

from ..record import UNKNOWN_OUTCOMES

_METHODS = pb.DESCRIPTOR.services_by_name["Baton"].methods_by_name
_TIMEOUT_S = 1.0
_LARGEST_PAGE = 1000
_OPTIONS = [
    ("grpc.ssl_target_name_override", "baton-controller"),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
]


def _plain(message):
    """As JSON, less the bulky fields that no rule reads."""
    if isinstance(message, pb.ListVmsResponse):
        for vm in message.vms:
            vm.ClearField("spec")
    if isinstance(message, pb.Migration):
        message.ClearField("timeline")
        message.ClearField("progress")
    return MessageToDict(message, including_default_value_fields=True, preserving_proto_field_name=True)


def _lacks_etag(method, request):
    return "etag" in _METHODS[method].input_type.fields_by_name and not request.get("etag")


class Client:
    def __init__(self, endpoints, certificates, history, draws, caller):
        files = [Path(certificates, name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
        credentials = grpc.ssl_channel_credentials(*files)
        self._channels = [grpc.aio.secure_channel(endpoint, credentials, _OPTIONS) for endpoint in endpoints]
        self._history = history
        self._draws = draws
        self._caller = caller
        self._serials = itertools.count(1)

    async def read(self, method, **request):
        """The answer, or None if it is refused."""
        return await self._until_known(method, request)

    async def change(self, method, **request):
        """The answer, or None if it is refused. It may first be sent to two controllers at once, and hung up on."""
        request = {"idempotency_key": f"{self._caller}-{next(self._serials)}", **request}
        while _lacks_etag(method, request):
            request["etag"] = await self._read_etag(method, request)
        if self._draws.random() < 0.4:
            patience = [self._draws.choice([0.002, 0.01, _TIMEOUT_S]) for _ in range(2)]
            await asyncio.gather(*(self._try(method, request, seconds) for seconds in patience))
        answer = await self._until_known(method, request)
        if self._draws.random() < 0.2:
            await self._until_known(method, request)
        return answer

    async def read_all(self, method, key, **request):
        """The items of every page."""
        items, page = [], {"size": _LARGEST_PAGE}
        while True:
            answer = await self.read(method, page=page, **request)
            items += answer[key]
            if not answer["next_page_token"]:
                return items
            page = {**page, "token": answer["next_page_token"]}

    async def watch(self, controller):
        """Follows every migration on one controller, for ever."""
        method = self._channels[controller].unary_stream(
            "/baton.v1.Baton/WatchMigrations", pb.MigrationFilter.SerializeToString, pb.Migration.FromString
        )
        while True:
            stream = next(self._serials)
            try:
                async for migration in method(pb.MigrationFilter(), wait_for_ready=True):
                    self._history.record("watched", stream=stream, migration=_plain(migration))
            except grpc.RpcError:
                await asyncio.sleep(0.2)

    async def _read_etag(self, method, request):
        """Empty if the controller does not have the cluster's store."""
        if method == "StartMigration":
            return (await self.read("GetVm", name=request["vm"]) or {"etag": "none"})["etag"]
        if not (etag := (await self.read("GetCluster"))["etag"]):
            await asyncio.sleep(0.02)
        return etag

    async def _until_known(self, method, request):
        while True:
            known, answer = await self._try(method, request, _TIMEOUT_S)
            if known:
                return answer
            await asyncio.sleep(0.02)

    async def _try(self, method, request, timeout_s):
        """Whether the outcome is known, and the answer if there is one."""
        request_type = getattr(pb, _METHODS[method].input_type.name)
        answer_type = getattr(pb, _METHODS[method].output_type.name)
        controller = self._draws.randrange(len(self._channels))
        call = self._channels[controller].unary_unary(
            f"/baton.v1.Baton/{method}", request_type.SerializeToString, answer_type.FromString
        )
        sent = {"method": method, "controller": controller, "request": request, "t_call": time.monotonic()}
        sent["caller"] = self._caller
        try:
            answer = _plain(await call(ParseDict(request, request_type()), timeout=timeout_s, wait_for_ready=True))
        except grpc.RpcError as error:
            status = error.code().name
            overloaded = "grpc-retry-pushback-ms" in dict(tuple(error.trailing_metadata() or ()))
            self._history.record("call", **sent, status=status, details=error.details(), overloaded=overloaded)
            return not overloaded and status not in UNKNOWN_OUTCOMES, None
        self._history.record("call", **sent, status="OK", answer=answer)
        return True, answer
