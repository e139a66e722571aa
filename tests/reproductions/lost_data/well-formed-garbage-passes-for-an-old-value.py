"""As store-of-one-backs-up-a-wiped-checksum, but the garbage happens to read as a field of a protobuf message, so the value is just like one
that an earlier version could have written. With --control nothing is overwritten. Needs python3-grpcio."""

from rig.cluster import finish, pb
from rig.wiped_checksum import CHECKSUM, WipedChecksum

finish(lambda: WipedChecksum("--hosts", 1).backs_up_an_entry_that_ends_in(b"junk" + pb(f9=b"?" * (CHECKSUM - 2))))
