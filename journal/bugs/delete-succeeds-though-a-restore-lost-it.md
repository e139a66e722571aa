# `vm delete` said "Deleted" of a VM that ran on

The command was waiting for the VM's host when the store was restored from an earlier backup. It exited with 0.

It took any state but `DELETING` for the end of the deletion. `vm end` likewise took a list without the copy for proof,
though a restore empties every list, and an unreachable host's list may be out of date.

Both commands now repeat their call, with its key and etag, once they have seen it take effect. A store that has the
receipt answers from it. One that has lost it refuses, and the command exits with 1. `vm end` also says "is ended" only
of a host that is up or fenced.

The script of this name shows it for `vm delete`.

It costs two more calls for each VM.
