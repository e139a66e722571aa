"""The operator who replaces a destroyed controller or store member, as the runbook says, but only once it is needed."""

from .. import schema
from ..observers import store_metrics


def replace(nodes):
    """Each that has been written off starts again, as a new machine with the same name and an empty disk."""
    for node in nodes:
        if node.written_off:
            node.written_off = False
            node.faults["destroy"] -= 1
            if not any(node.faults[kind] for kind in schema.STOPPAGES):
                node.start()


async def replace_if_needed(fleet, role):
    """If no controller is left, or the store has lost its quorum, which it regains only with every member."""
    nodes = fleet.control_plane(role)
    if not any(node.written_off for node in nodes):
        return
    if role == "controller":
        needed = all(node.faults["destroy"] for node in nodes)
    else:
        needed = 2 * len(await store_metrics.roles(fleet)) <= len(nodes)
    if needed:
        replace(nodes)
