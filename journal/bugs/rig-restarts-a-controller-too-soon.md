# The scripts restarted a controller too soon, and could signal a stranger

**How it showed.** `long-listing-uses-up-the-wait-for-hosts` could not tell in 2 runs of 5. Another script's controller was twice
stopped by a signal from elsewhere. Testers of the fixes found both. A full run of fe2d20b then failed in
`waiting-creation-blames-the-controllers`, whose command was ended by a SIGTERM that it had not sent.

**Cause.** The rig took a program for ended once its main thread had, while its other threads still held its ports. It also
signalled stored process ids unchecked, and under load those come round in about 35 s. That is the only source of a stray SIGTERM
that a search of the tests and programs found, but it was not caught in the act.

**Fix.** `stop` waits for every thread. It, `power_off` and `cut_power` signal only processes of their own cluster. Two new
scripts that have a deadline of their own now run with nothing beside them.

**Test.** No limit or verdict of any script changed. The fault was in the tests, and has no test of its own.
