"""A guest whose UEFI variables are of another size than its firmware expects runs, and loses every variable that it sets.

Trigger: `--uefi` with OVMF_CODE_4M.fd and a copy of OVMF_VARS.fd. Debian's one package has both, and a domain from an older
host has the small file.

What happens: the sizes, which must add up to that of the flash chip, are not checked. The firmware does not find its
store, and keeps variables in memory. It tells the guest that they are saved. The file is never written, and after a stop
they are gone. The VM is `running` with no note.

What should: "Each change of the variables is synced" (cloud-images.md), or the guest is refused.

With --control the variables are a copy of OVMF_VARS_4M.fd.
"""

import shutil

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import eventually
from support.real_guests import Guest
from rig.imports import blank, say, site

VARIABLE = "Kept -guid 11111111-2222-3333-4444-555555555555"


def in_shell(guest, command, *answers):
    """Returns the first of the answers that the firmware's shell gives."""

    def heard():
        return guest.console_log().read_text(errors="replace") if guest.console_log().exists() else ""

    eventually(lambda: "Shell> " in heard(), "the firmware's shell")
    guest.type(f"{command}\r")
    return eventually(lambda: next((answer for answer in answers if answer in heard()), None), command)


def main():
    with site() as at:
        shutil.copy("/usr/share/OVMF/OVMF_CODE_4M.fd", at.images / "code.fd")
        shutil.copy("/usr/share/OVMF/OVMF_VARS" + ("_4M.fd" if CONTROL else ".fd"), at.images / "db.vars")
        flags = ("--disk", blank(at.images / "db.raw").name, "--uefi", "code.fd,vars=db.vars", "--memory", "128MiB")
        if say(at.cluster, "vm", "create", "db", *flags).returncode != 0:
            assert not CONTROL
            return False
        guest = Guest.existing(at.cluster, "db")
        in_shell(guest, f"setvar {VARIABLE} -nv -bs =0x5A5B\rsetvar {VARIABLE}", "5B 5A")
        at.cluster.run("vm", "stop", "db", "--force")
        at.cluster.run("vm", "start", "db")
        answer = in_shell(guest, f"setvar {VARIABLE}", "5B 5A", "Unable to get")
        print(f"After a stop and a start: {answer}")
        return answer != "5B 5A"


finish(main)
