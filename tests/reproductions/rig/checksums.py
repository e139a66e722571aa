"""Values as Baton's own store holds them. One without a checksum under a key of Baton's counts as damage."""

import ctypes
import struct

from rig.cluster import pb

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.argtypes, XXH3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


def hash_of(key, value, seed=0):
    return XXH3(value, len(value), XXH3(key, len(key), seed))


def with_checksum(key, value):
    return value + b"\0\0\xba\x70" + struct.pack("<Q", hash_of(key, value))


def put_request(key, value):
    return pb(f1=key, f2=with_checksum(key, value))


def filler(first, count):
    """A transaction that puts so many entries of journals, 32 to a VM, each of 30 bytes with its checksum."""
    keys = (b"journal/vm-%06d/0/%020d" % divmod(i, 32) for i in range(first, first + count))
    # All have the same size, and encoding millions one by one is slow.
    before, rest = pb(f2=pb(f2=pb(f1=b"K" * 40, f2=b"V" * 30))).split(b"K" * 40)
    return b"".join(before + key + rest[:-30] + with_checksum(key, bytes(18)) for key in keys)
