# A member of a large store took ten minutes to rejoin

**How it showed.** With 6.4 million keys, in [a review](../reviews/store-counts-and-foreign-values.md).

**Cause.** A joiner compares its keys with another member's, 10,000 at a time. Each request had no upper bound, and etcd walks the whole
range to count it, whatever the limit. So the work grew with the square of the keys.

**Fix.** After the first page, each range ends at the next key of a sample, as in the count of keys. A store of under 10,000 keys does as before.
With 1.5 million keys a rejoin took 27 s in place of 91 s, in one run each on a busy machine. It was not measured again with 6.4 million.

**Test.** `Comparison.ItCoversEveryKeyWithoutWalkingTheRestForEachPage`.

**Cost.** The joiner reads its database once more, for the sample.
