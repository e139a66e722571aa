"""double_run.py SCRIPT: runs a script of tests/reproductions unchanged, but on GlusterFS, whose server keeps failing.

A storage that is down starts nothing, so the script's own verdict would be too easy. Once that is in, each fault
strikes again and heals, while the copy that was refused goes on trying."""

import concurrent.futures
import itertools
import runpy
import sys
import threading
import time
from pathlib import Path

from gluster_rig import PATIENCE_S, FleetOnGluster, cut_off, server_down, server_hung
from rig import lost_records
from rig.cluster import wait

# Longer than the volume's ping-timeout, so that clients give their connections up.
FAULT_S = 5
# Longer than an agent waits between tries.
CALM_S = 3
SERVER_FAULTS = (server_down, server_hung, lambda: cut_off("server"))


def strike(fault):
    with fault():
        time.sleep(FAULT_S)
    time.sleep(CALM_S)


class TroubledFleet(FleetOnGluster):
    def __enter__(self):
        super().__enter__()
        self.script_ended = threading.Event()
        self.faults = concurrent.futures.ThreadPoolExecutor().submit(self.keep_striking)
        return self

    def keep_striking(self):
        for fault in itertools.takewhile(lambda _: not self.script_ended.is_set(), itertools.cycle(SERVER_FAULTS)):
            strike(fault)

    def running_copies(self):
        """Their run directories, including those that a script has hidden from an agent."""
        folders = [socket.parents[1] for socket in Path(self.dir).glob("host-*/*/db/guest.sock")]
        return {folder for folder in folders if '"running"' in self.guest(folder, "db", "stat", PATIENCE_S)}

    def __exit__(self, error, *_):
        self.script_ended.set()
        try:
            if not error:
                self.strike_again(self.running_copies())
        finally:
            for log in sorted(Path(self.dir).glob("host-*/log")):
                print(*self.log(log.parent.name, "claim_")[-3:], sep="\n")
            self.faults.result()
            super().__exit__()

    def strike_again(self, copies):
        self.faults.result()
        assert copies, "the VM does not run"
        for fault in (*SERVER_FAULTS, lambda: cut_off(*{folder.parent.name for folder in copies})):
            strike(fault)
            assert self.running_copies() == copies
        logs = list(Path(self.dir).glob("host-*/log"))
        assert wait(lambda: any("claim_refused" in log.read_text() for log in logs), PATIENCE_S), "none was refused"


lost_records.Fleet = TroubledFleet
runpy.run_path(sys.argv[1])
