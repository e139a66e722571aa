"""The hosts go back to the version before positions had checksums, and later forward again while the cluster is stopped. That version
does not pass over the checksum: it keeps it as an unknown field, and writes it after every later position. So both files of every host
fail it, and all hosts come back as if with empty disks. A VM that is down stays down, though every host is up and no disk has failed.
If EARLIER_BATON_HOST names that version's program, it is run. If not, the files are written as it writes them. With --control the hosts
never go back."""

import os
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

HOSTS = ("host-0", "host-1", "host-2")
EARLIER = None if CONTROL else os.environ.get("EARLIER_BATON_HOST")
TAG, CHECKSUM = b"\xf9\x7f", 10


def split(file):
    """The position, and its checksum, at whichever end that is."""
    if file.startswith(TAG):
        return file[CHECKSUM:], file[:CHECKSUM]
    assert file[-CHECKSUM:].startswith(TAG), "the format has changed"
    return file[:-CHECKSUM], file[-CHECKSUM:]


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        time.sleep(2)
        first = {host: c.kept_by(host) for host in HOSTS}
        commands = {host: c.program(host)["command"] for host in HOSTS}
        for host in HOSTS if EARLIER else ():
            c.set_command(host, [EARLIER, *commands[host][1:]])
            c.restart_agent(host)
        c.run("migrate", "db", "--to", "host-1")
        c.run("vm", "write", "db", 1, 111)
        time.sleep(3)
        for name in (*HOSTS, "controller-0", "store-0"):
            c.stop(name)
        c.power_off("host-1")
        for host in HOSTS:
            c.set_command(host, commands[host])
            if not CONTROL and not EARLIER:
                as_it_writes = split(c.kept_by(host))[0] + split(first[host])[1]
                for file in (".store-position", ".store-position.synced"):
                    open(f"{c.dir}/{host}/data/{file}", "wb").write(as_it_writes)
        c.start("store-0", "controller-0", *HOSTS)
        back = wait(lambda: c.serves("db", 1, 111), 40)
        print(c.hosts())
        c.say("vm", "list")
        return not back


finish(main)
