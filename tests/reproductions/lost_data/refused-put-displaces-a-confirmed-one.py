"""While the store has its quota alarm, a key is erased, and a client tries to create another. The alarm is cleared, a second client tries the same,
and the power fails at once. The founder's etcd replays its log with no alarm. If it had refused the first put, it now makes that, and not the
one that was confirmed. With --control no key is erased. Needs python3-grpcio."""

import os
import signal

from rig.cluster import finish
from rig.quota_alarm import QuotaAlarm
from rig.store_members import MEMBERS


def main():
    with QuotaAlarm("--hosts", 1, "--store-members", 3) as c:
        c.create_during_an_alarm(MEMBERS)
        pids = [pid for member in MEMBERS for pid in (c.etcd_pid(member), c.program(member)["pid"])]
        confirmed = c.create_again()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        c.cut_power(*MEMBERS)
        c.start(*MEMBERS)
        c.await_members(*MEMBERS)
        return c.values() != [confirmed] * len(MEMBERS)


finish(main)
