# The web page left out drains without saying so

**How it showed.** With 51 running drains, the oldest was missing. A tester of the clients found it.

**Cause.** It took no notice of a list's next page.

**Fix.** It says that there may be more, as it does for hosts and migrations.

**Test.** The script of this name.
