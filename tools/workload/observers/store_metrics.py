"""Reads the metrics of etcd's members, which also say who leads."""

import asyncio
import http.client
import ssl


async def roles(fleet):
    """By node: "leader" or "follower", for each member that answers and has a leader."""
    members = [node for node in fleet.control_plane("store") if not node.faults.total()]
    answers = await asyncio.gather(*(asyncio.to_thread(_role, fleet, node.name) for node in members))
    return {node: role for node, role in zip(members, answers) if role}


def page(fleet, name):
    """The lines of that member's metrics page; none if it does not answer."""
    if credentials := fleet.credentials("store-client", "workload"):
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "tls.crt", credentials / "tls.key")
        context.check_hostname = False  # Its certificate names the store, not its address.
        connection = http.client.HTTPSConnection(fleet.endpoint(name), timeout=1, context=context)
    else:
        connection = http.client.HTTPConnection(fleet.endpoint(name), timeout=1)
    try:
        connection.request("GET", "/metrics")
        return connection.getresponse().read().splitlines()
    except (OSError, http.client.HTTPException):
        return []
    finally:
        connection.close()


def _role(fleet, name):
    lines = page(fleet, name)
    if b"etcd_server_has_leader 1" not in lines or b"etcd_server_is_learner 1" in lines:
        return None
    return "leader" if b"etcd_server_is_leader 1" in lines else "follower"
