# A faithful copy is refused if its base had no digest yet

Found by an independent test of the [records of bases](../remembering-bases.md), which caused it. It is open.

**How it shows.** A guest is stopped before its base has been read in full, which took 116 s for 20 GiB. The storage is then copied with `cp -r`, and the guest does not boot.

**Cause.** A record with no digest goes by the base's size and time, and such a copy has another time. The read ends with the guest's process.

**What was done.** The refusal used to say that the base was another. It now says what is known, and how to go on: copy with `cp -a`, or remove the record. The records stay, since the bug that they end loses data.

**Test.** `faithful-copy-is-refused-before-a-base-has-its-digest` is expected to fail. Its verdict was made stricter, since it had looked for the old words.
