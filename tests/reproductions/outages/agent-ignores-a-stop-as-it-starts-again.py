"""After a restore, an agent whose run the backup lacks starts itself again. A SIGTERM that comes while it does so, which takes up to 2 s, is
lost: the agent attaches and runs on, so `systemctl stop` or an upgrade waits until it is killed. With --control, the signal comes once
the agent is back."""

import os
import signal
import threading
import time

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet

HOSTS = ("host-0", "host-1", "host-2")


def stop_at_its_restart(c, host, pid):
    served = len(c.log(host, '"serving"'))
    end = time.monotonic() + 60
    while time.monotonic() < end:
        if len(c.log(host, '"serving"')) > served if CONTROL else c.log(host, '"run_unknown"'):
            return os.kill(pid, signal.SIGTERM)
        time.sleep(0.005)


def main():
    with Fleet("--hosts", 3) as c:
        c.backup("backup")
        for host in HOSTS:
            c.restart_agent(host)
        pids = {host: c.program(host)["pid"] for host in HOSTS}
        threads = [threading.Thread(target=stop_at_its_restart, args=(c, *each)) for each in pids.items()]
        for thread in threads:
            thread.start()
        c.restore("backup")
        for thread in threads:
            thread.join()
        assert all(c.log(host, '"run_unknown"') for host in HOSTS)
        wait(lambda: not any(map(alive, pids.values())), 10)
        left = [host for host, pid in pids.items() if alive(pid)]
        print("agents that run on, 10 s after SIGTERM:", left)
        return left


finish(main)
