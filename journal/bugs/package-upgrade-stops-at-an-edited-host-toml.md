# The package's upgrade stopped at an edited `host.toml`

**How it showed.** Found by an independent test of the clients and tools. With no terminal, as under `rollout --exec`, dpkg asked what to do with `/etc/baton/host.toml` and failed. The new programs were unpacked by then, and no service was restarted.

**Cause.** The settings were conffiles, every machine edits them, and 0.4.0 added comments to one.

**Fix.** They are no longer conffiles. The package has the examples in `/usr/share/baton`, `postinst` copies them at the first installation, and `postrm` removes the copies on a purge. Putting back the bytes of 0.3.0 would only have moved the question to upgrades from 0.4.0.

The cost: the package no longer takes those files over from an earlier release of the other package. After changing from `baton` 0.4.0 to a later `baton-core`, or the reverse, a purge of the old package removes the settings. Upgrade first, and then change.

**Test.** `tests/packaging/test_settings_files.py`.
