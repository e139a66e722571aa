"""A cordon's reason is not UTF-8. That is bad input, but the command does not exit with 2. With --control the reason is UTF-8."""

import os

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        reason = "caf\u00e9" if CONTROL else os.fsdecode(b"caf\xe9")
        done = c.run("host", "cordon", "host-0", "--reason", reason, "--timeout", "3s", check=False)
        return done.returncode != (0 if CONTROL else 2)


finish(main)
