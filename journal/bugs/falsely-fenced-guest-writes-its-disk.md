# A falsely fenced guest goes on writing its disk

**Open.** It was a known limit. An operator fences a host whose agent is down or cut off, but which has power. Only QEMU's file locks then keep a second copy out.

**Why no fix is possible in Baton.** Other hosts have no way to stop that QEMU, and a folder has no way to refuse one host's writes. If `baton-qemu` read its claim every second,
the guest would still write in between, and for longer if that process were held up. If it stopped whenever it could not read, each outage of the storage would pause every guest.
Neither was built.

**Test.** `tests/qemu/test_false_fence.py`, which is expected to fail.
