# A quick change of the store's disks made controllers exit for good

After the right disk was mounted within 1.5 s, a controller found the beats of its own earlier process in that disk's
past. It took them for a namesake's, and exited with the status after which systemd does not start it.

The cause is that of [the replayed fences](right-disk-replays-old-fences.md): a store that was away only briefly was
trusted.

The same rule ends it. After any break, nothing from the watch is believed until the store has been checked.

The reproduction of this name shows it. The fix costs nothing more.
