"""What `network.stock_kernel` takes from a program. test_network.py has it in a drain."""

import errno
import subprocess
import sys

from support.cluster import PROGRAMS
from support.workloads import needs_root
from workload.machine import instruments

pytestmark = needs_root
TRY_OPTIONS = """
from socket import *
with socket() as tcp:
    for option, value in ((45, 20_000), (46, 8_000), (TCP_CONGESTION, b"bbr"), (TCP_NODELAY, 1)):
        try:
            print(tcp.setsockopt(IPPROTO_TCP, option, value) or 0)
        except OSError as error:
            print(error.errno)
"""


def test_it_refuses_the_timer_options_and_bbr_and_nothing_else():
    environment = {"LD_PRELOAD": instruments.find(instruments.STOCK_KERNEL, PROGRAMS)}
    printed = subprocess.check_output([sys.executable, "-c", TRY_OPTIONS], env=environment)
    assert list(map(int, printed.split())) == [errno.ENOPROTOOPT, errno.ENOPROTOOPT, errno.ENOENT, 0]
