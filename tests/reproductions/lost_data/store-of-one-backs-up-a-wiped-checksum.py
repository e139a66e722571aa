"""In a store of one, garbage takes the place of the end of a record, with the whole of its checksum. The value passes for one from before
there were checksums, and a backup copies it and exits with 0. With --control nothing is overwritten. Needs python3-grpcio."""

import random

from rig.cluster import finish
from rig.wiped_checksum import CHECKSUM, WipedChecksum

finish(lambda: WipedChecksum("--hosts", 1).backs_up_an_entry_that_ends_in(random.Random(1).randbytes(CHECKSUM + 4)))
