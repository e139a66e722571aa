"""The public API's messages, generated into build/ from proto/ when they have changed."""

import hashlib
import importlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from . import REPOSITORY, CannotRun
from .grpc_errno import read_clock_rate_early


def _generate():
    sources = sorted((REPOSITORY / "proto").rglob("*.proto"))
    version = hashlib.sha256(b"".join(source.read_bytes() for source in sources)).hexdigest()[:16]
    directory = REPOSITORY / "build/python" / version
    if directory.exists():
        return directory
    try:
        directory.parent.mkdir(parents=True, exist_ok=True)
        draft = tempfile.mkdtemp(dir=directory.parent)
        subprocess.run(["protoc", f"-I{REPOSITORY / 'proto'}", f"--python_out={draft}", *sources], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise CannotRun(f"cannot generate the API's messages with protoc: {error}; run scripts/build") from error
    os.chmod(draft, 0o755)
    try:
        os.rename(draft, directory)
    except OSError:  # Another run got there first.
        shutil.rmtree(draft)
    return directory


def generated(name):
    """The module of one file under proto/baton."""
    return importlib.import_module(f"baton.{name}_pb2")


# Every client of the API imports this file.
read_clock_rate_early()
sys.path.append(str(_generate()))
pb = generated("v1.api")
power_pb = generated("v1.power")
progress_pb = generated("v1.progress")
spec_pb = generated("v1.spec")


def class_of(descriptor: Any) -> Any:
    """Of a message of the API, whichever file declares it."""
    return getattr(generated(f"v1.{Path(descriptor.file.name).stem}"), descriptor.name)


def reason_name(failure):
    """As workloads/README.md spells it; None if there is no failure."""
    return progress_pb.Reason.Name(failure.reason).removeprefix("REASON_").lower() if failure.reason else None
