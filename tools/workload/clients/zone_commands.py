"""Drains and rollouts across cells. It is `baton` that deals their limits, so the runner runs it as an operator would."""

import asyncio
import contextlib
import json
import uuid
from collections.abc import AsyncIterator
from typing import Any

from .. import cells
from ..fleet import Fleet
from ..messages import pb

_NO_ANSWER = (5, 7)
_AGAIN_AFTER_S = 0.5


class CommandFailed(Exception):
    pass


async def _run(fleet: Fleet, *words: object) -> tuple[int, str, str]:
    certificates = fleet.operator_credentials
    flags = [
        "--zone",
        fleet.zone_description,
        "--json",
        *(["--certs", certificates] if certificates else ["--insecure"]),
    ]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        fleet.paths.programs / "baton", *map(str, (*flags, *words)), stdout=pipe, stderr=pipe
    )
    try:
        output, errors = await process.communicate()
        return await process.wait(), output.decode(), errors.decode()
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


async def _until_answered(fleet: Fleet, *words: object) -> Any:
    key = uuid.uuid4().hex
    while True:
        status, output, errors = await _run(fleet, *words, "--idempotency-key", key)
        if status == 0:
            return json.loads(output)
        if status not in _NO_ANSWER:
            raise CommandFailed(f"baton {words[0]} exited with {status}: {errors.strip()}")
        await asyncio.sleep(_AGAIN_AFTER_S)


def _flags(settings: Any) -> list[str]:
    flags = ["--pause-budget", f"{settings.pause_budget_ms}ms", "--deadline", f"{settings.deadline_ms}ms"]
    return flags + (["--max-guest-loss", f"{settings.max_guest_loss_ms}ms"] if settings.max_guest_loss_ms else [])


async def start_drain(fleet: Fleet, request: Any) -> tuple[str, list[Any]]:
    """Its name, and each cell's part with only a name. The hosts must be in several cells."""
    limits = ["--parallel", request.limits.parallel, *(["--at-once"] if request.limits.at_once else [])]
    answer = await _until_answered(
        fleet, "drain", *request.selector.hosts, *limits, *_flags(request.settings), "--no-wait"
    )
    parts = [pb.Drain(name=f"{part['cell']}:{part['name']}") for part in answer["items"]]
    return answer["name"], sorted(parts, key=lambda part: cells.unqualified(part.name))


async def start_rollout(fleet: Fleet, request: Any) -> None:
    racks = [word for rack in request.selector.racks for word in ("--rack", rack)]
    limits = ["--max-hosts", request.limits.max_hosts, "--max-failures", request.limits.max_failures]
    await _until_answered(fleet, "rollout", "start", request.name, *racks, *limits, *_flags(request.settings))


@contextlib.asynccontextmanager
async def tended(fleet: Fleet, *words: str) -> AsyncIterator[None]:
    """Meanwhile it runs the command that passes places between the cells, again if that gives up on a silent cell."""

    async def tend() -> None:
        while (await _run(fleet, *words))[0] in _NO_ANSWER:
            await asyncio.sleep(_AGAIN_AFTER_S)

    async with asyncio.TaskGroup() as tasks:
        tending = tasks.create_task(tend())
        yield
        tending.cancel()
