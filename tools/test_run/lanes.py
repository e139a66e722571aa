"""Divides the cores that this process may use into lanes of at least the given size, and prints each for taskset."""

import os
import sys


def lanes(cores: list[int], size: int) -> list[list[int]]:
    count = max(1, len(cores) // size)
    return [cores[len(cores) * lane // count : len(cores) * (lane + 1) // count] for lane in range(count)]


if __name__ == "__main__":
    for lane in lanes(sorted(os.sched_getaffinity(0)), int(sys.argv[1])):
        print(*lane, sep=",")
