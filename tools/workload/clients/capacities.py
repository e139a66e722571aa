"""Tells the service the capacity of every link and uplink, as an operator would."""

from ..messages import pb
from ..plan import bytes_per_s

_NAMES_PER_CALL = 1000


async def declare(plan, api, history):
    """These are whole capacities: the service is not told what tenants take of them."""
    for group in plan.workload.hosts:
        for hosts in _batches([host.name for host in plan.hosts_of(group.group)]):
            request = pb.SetHostBandwidthRequest(selector=pb.HostSelector(hosts=hosts))
            await _set_capacity(api, history, "SetHostBandwidth", request, group.link_mbit)
    for racks in _batches(sorted({host.rack for host in plan.hosts.values()})):
        request = pb.SetRackBandwidthRequest(racks=racks)
        await _set_capacity(api, history, "SetRackBandwidth", request, plan.workload.network.rack_uplink_mbit)


def _batches(names):
    return [names[start : start + _NAMES_PER_CALL] for start in range(0, len(names), _NAMES_PER_CALL)]


async def _set_capacity(api, history, method, request, mbit):
    if mbit:
        request.bandwidth.capacity_bytes_per_s = round(bytes_per_s(mbit))
        changed = await api.call(method, request, timeout_s=5)
        history.record("declared", call=method, names=list(changed.names), bytes_per_s=round(bytes_per_s(mbit)))
