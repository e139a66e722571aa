"""Asks the controllers' metrics which of them plans."""

import asyncio
import http.client

from ..fleet import Fleet
from ..machine.node import Node


async def find(fleet: Fleet) -> list[Node]:
    """Those that say so: none during an election."""
    controllers = [node for node in fleet.control_plane("controller") if not node.faults.total()]
    answers = await asyncio.gather(*(asyncio.to_thread(_plans, fleet.metrics_endpoint(n.name)) for n in controllers))
    return [node for node, plans in zip(controllers, answers) if plans]


def _plans(endpoint: str) -> bool:
    connection = http.client.HTTPConnection(endpoint, timeout=1)
    try:
        connection.request("GET", "/metrics")
        return b"baton_controller_planner 1" in connection.getresponse().read().splitlines()
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()
