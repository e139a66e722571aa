# A controller without its store raised no alert

**How it showed.** An independent test with a real Prometheus gave one of two controllers an old address of the store. The cluster ran on the other, and no alert was even pending.

**Cause.** One rule looked for a controller that had stopped, and one for a store that no controller could reach.

**Fix.** `BatonControllerWithoutStore` files a ticket after five minutes. The rules' test had counted an hour of that state as healthy; it now allows three minutes.

**Test.** The script of this name, and `tests/monitoring/alerts_test.yml`.
