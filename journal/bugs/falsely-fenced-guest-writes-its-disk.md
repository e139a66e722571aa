# A falsely fenced guest goes on writing its disk

**[Fixed](../false-fences.md).** It was a known limit. An operator fences a host whose agent is down or cut off, but which has power. Only QEMU's file locks then keep a second copy out.

**Why we thought that no fix was possible.** Other hosts have no way to stop that QEMU, and a folder has no way to refuse one host's writes. If `baton-qemu` read its claim every second,
the guest would still write in between, and for longer if that process were held up. If it stopped whenever it could not read, each outage of the storage would pause every guest.

**Test.** `tests/qemu/test_false_fence.py`.
