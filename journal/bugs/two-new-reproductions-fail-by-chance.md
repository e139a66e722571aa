# Two new reproductions failed the suite by chance

The first full run that had them showed both. Neither cause was in the product.

**`failed-migration-takes-settings-in-its-cleanup`** is expected to fail, and passed. It made the storage read-only as soon as precopy had
begun, which could be before the attempt had claimed the VM for both hosts. The abort then needs no storage, and the bug does not show. It
now waits for that claim. Side by side on four cores, the bug showed in 4 runs of 16 before, and in 16 of 16 after.

**`events-cannot-be-read-from-the-beginning`** took 297 s, and a script may take 300. It made 50,760 events by pausing and resuming drains,
at under 200 a second; with fewer drains at once, the best was 280. It now copies one real event into the store as many times, and
checks that some have been erased. It takes 30 s, and on 0ce8a3db the readers stop after 200 and 100 events, as before.
