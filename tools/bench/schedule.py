"""Runs cases in order, several at a time if asked."""

import math
import threading
from concurrent.futures import ThreadPoolExecutor

# A run's memory and cores both grow with its VMs' state. This much takes about 7 GiB and, on a fast link, 3 cores.
STATE_GIB_FOR_ONE_JOB = 3


def run_all(runs, jobs):
    """Each run is a case and a function. A large case counts as several jobs, but never as more than there are."""
    free = threading.Semaphore(jobs)

    def work(function, weight):
        try:
            function()
        finally:
            free.release(weight)

    with ThreadPoolExecutor(jobs) as pool:
        futures = []
        for case, function in runs:
            weight = min(jobs, max(1, math.ceil(case.state_gib() / STATE_GIB_FOR_ONE_JOB)))
            for _ in range(weight):
                free.acquire()
            futures.append(pool.submit(work, function, weight))
    for future in futures:
        future.result()
