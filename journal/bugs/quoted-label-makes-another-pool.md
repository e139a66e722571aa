# Quotes around a label's value put a host in another pool

**How it showed.** `host label --set 'pool = "batch"'` kept the quotes, so no VM of the pool `batch` could move there. Found by an independent test of the operator's tools.

**Cause.** Labels may be laid out as in TOML, but a value is taken as it is.

**Fix.** `host label --set` refuses a key or value that begins with a quote.

**What is left.** An agent's `--label` still keeps quotes. To refuse them would keep an upgraded agent from starting, and to strip them would move it to another pool.
A selector keeps them too, so that it can name those hosts; one that matches no host is an error.

**Test.** The script of this name.
