# Quotes around a label's value put a host in another pool

**How it showed.** `host label --set 'pool = "batch"'` kept the quotes, so no VM of the pool `batch` could move there. Found by an independent test of the operator's tools.

**Cause.** Labels may be laid out as in TOML, but a value is taken as it is.

**Fix.** `host label --set` refuses a key or value that begins with a quote.

**Since 0.4.0** every reader of labels [leaves the quotes out](../refusals-that-name-their-cause.md). A host whose agent had them changes pools at its upgrade, as the changelog says.

**Test.** The script of this name.
