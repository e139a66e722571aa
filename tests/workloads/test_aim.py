"""When a fault may take the disk of a store member."""

import collections

import pytest

from workload.faults.aim import can_spare_a_disk


class Member:
    def __init__(self, *faults):
        self.faults = collections.Counter(faults)


@pytest.mark.parametrize(
    "serving, rebuilding, destroyed, spared",
    [(3, 0, 0, True), (2, 1, 0, False), (2, 0, 1, False), (3, 0, 1, False), (4, 0, 1, True), (3, 0, 2, False)],
)
def test_faults_together_never_take_the_disks_of_a_majority(serving, rebuilding, destroyed, spared):
    members = [Member() for _ in range(serving + rebuilding)] + [Member("destroy") for _ in range(destroyed)]
    assert can_spare_a_disk(members, serving=members[:serving]) == spared
