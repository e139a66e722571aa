"""Another source sends a large window just before a VM is paused. It waits in a tenant's queue on that source's own link, and
reaches the destination's just ahead of the grant, so the pause overruns. That takes timing to the millisecond, so this runs a test
of the simulator."""

import subprocess

from rig.cluster import finish

TEST = "PauseBudget.AGrantDoesNotWaitBehindAWindowThatAnotherSourceSentJustBeforeThePause"


def main():
    command = ["simulator_test", f"--gtest_filter={TEST}"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    print(output)
    assert TEST in output and "1 test ran" in output.replace("from 1 test suite ", "")
    return "promise 5" in output


finish(main)
