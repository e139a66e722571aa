"""As unseen-rollback-starts-an-old-journal, but the shared storage is read-only from before the write until the power fails. So the
write has no mark, is confirmed all the same, and the VM starts without it. With --control the store keeps its disk."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--storage-is-away")
runpy.run_path(str(Path(__file__).with_name("unseen-rollback-starts-an-old-journal.py")), run_name="__main__")
