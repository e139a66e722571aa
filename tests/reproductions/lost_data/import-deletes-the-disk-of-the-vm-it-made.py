"""An import whose token file fails after its request has gone out deletes the disks of the VM that it has created.

Trigger: the import has --token-file, and that file's folder is cleaned away while the controller is slow to answer.

What happens: the import takes every error but two for a refusal, though this one is its own, and removes its copies. The
controller has created the VM. The command exits with 2, as for bad input, and the VM is left with no disk: it is
`failed`, or runs on a deleted file.

What should: copies are removed only "if the VM is refused" (from-libvirt.md).

With --control the token file stays.
"""

import shutil
import signal
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import PATIENCE_S, eventually
from rig.imports import import_paused_in_its_copy, say, send, site


def main():
    with site() as at:
        (at.old / "job").mkdir()
        with import_paused_in_its_copy(at, "one", "db", "--token-file", at.old / "job/token") as process:
            assert process.poll() is None, "the import was not caught in its copy"
            with at.cluster.paused("controller-0"):
                send(process, signal.SIGCONT)
                eventually(lambda: [path.name for path in at.images.glob("db/*")] == ["db.raw"], "the copy to end")
                time.sleep(0.5)
                if not CONTROL:
                    shutil.rmtree(at.old / "job")
            print(f"The import exited with {process.wait(PATIENCE_S)}.")
        time.sleep(3)
        assert say(at.cluster, "vm", "show", "db").returncode == 0, "the request had not gone out"
        return not (at.images / "db/db.raw").exists()


finish(main)
