# The web page left out failed migrations behind 10,000 newer ones

**How it showed.** By reading: a tester of the clients suspected it.

**Cause.** A page of a list looks at 10,000 names at most, and the web page asked only for the first.

**Fix.** It goes on until a page has a row, as it does for cordoned hosts.

**Test.** `test_failed_migrations_are_shown_though_the_first_page_has_none`, which stands an empty first page in for those
migrations.

**Cost.** While none has failed, an open page has every migration that is kept looked at each second.
