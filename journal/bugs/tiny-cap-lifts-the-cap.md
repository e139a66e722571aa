# A cap of under one byte a second lifted the cap

**How it showed.** `--cap 0.5B/s` was taken for 0, which means none. A tester of the clients saw it.

**Cause.** The size was rounded down before the rate was rounded up.

**Fix.** A size between 0 and 1 byte is 1 byte, so such a cap is refused as too small.

**Test.** `Quantities.RatesAreSizesPerSecond`.
