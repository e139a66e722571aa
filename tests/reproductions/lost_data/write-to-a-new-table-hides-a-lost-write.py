"""As discard-hides-a-lost-write, but qcow2 syncs for a write that needs a new table. That write fails, and the guest's sync of the lost one
succeeds. It uses rig.qemu_guests. With --control the guest makes no such write."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--far-write")
runpy.run_path(str(Path(__file__).with_name("discard-hides-a-lost-write.py")), run_name="__main__")
