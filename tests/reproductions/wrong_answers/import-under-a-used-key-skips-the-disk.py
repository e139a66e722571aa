"""docs/api.md: a key that was used for another request is refused. Two libvirt hosts each have a domain db, alike but
for its disk, and a script imports each with the key import-db. The second import copies nothing, exits with 0, lists db
as running, and says to undefine the domain, though its disk is nowhere in Baton. With --control, the keys differ."""

import sys

from rig.cluster import finish
from rig.imports import bootable, disk, domain, first_boot, say, site


def main():
    with site() as at:
        statuses = []
        for host in ("london", "paris"):
            text = domain(disk(bootable(at.old / f"{host}.raw", f"BOOTED the disk of {host}")))
            key = f"import-{host}" if "--control" in sys.argv else "import-db"
            done = say(at.cluster, "vm", "import", "-", "--accept-losses", "--idempotency-key", key, input=text)
            statuses.append(done.returncode)
        booted = first_boot(at.cluster, "db")
        print(f"the imports exited with {statuses}, and db has {booted}")
        assert statuses[0] == 0
        return statuses[1] == 0 and "paris" not in booted


finish(main)
