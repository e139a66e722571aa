# One slow name blocked every dial

**How it showed.** Lookups of one host's name timed out. Dials to healthy hosts then timed out too, and a migration
failed.

**Cause.** All lookups shared one thread, and each retry joined the line.

**Fix.** Each name is looked up on a thread of its own, once at a time, and every dial that waits for it shares the
answer (`transport/tcp/wire/resolver.h`).

**Tests.** `one-slow-name-blocks-every-dial.py`.
