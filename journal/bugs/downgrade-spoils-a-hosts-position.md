# A downgrade spoiled every host's position for the next upgrade

**How it showed.** The hosts went back a version, and later forward while the cluster was stopped. All came back as if with
empty disks, and a VM that was down stayed down. A review of [the fix that caused it](bad-position-keeps-a-pair-down.md) found
it.

**Cause.** An earlier version keeps the checksum as an unknown field, and writes it after every later position. There it looked
like a checksum, and failed.

**Fix.** The checksum comes first. One at the end is dropped.

**Test.** The script of this name.
