"""A VM asks for an hour's notice, and its host is drained with a time limit of 4 s.

The dry run exits with 0 and says that the VM would move. The same drain ends incomplete. The dry run should say no.
"""

from rig.command_line import CONTROL, reproduce


def shows_bug(baton, top):
    baton("vm", "create", "web", "--on", "host-0", "--memory", "8MiB", *([] if CONTROL else ["--notice", "1h"]))
    drain = ("drain", "host-0", "--time-limit", "4s")
    return baton(*drain, "--dry-run", check=False).returncode == 0 and baton(*drain, check=False).returncode == 1


reproduce(shows_bug)
