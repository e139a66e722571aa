# A bad bit in a bucket's name kept the store down

**How it showed.** After a power cut, the bucket `cluster` was called `kluster` on one disk of three. That member founded the store. etcd missed the
bucket with the keys and made an empty one, the first joiner copied that, and the store waited for an operator. A tester of the store found it.

**Cause.** Baton's check read each page from end to end, but bbolt searches it by halves.

**Fix.** The keys of every leaf must ascend. A branch must begin with the key that its parent names, as a leaf already had to.

**Test.** The script of this name, and `DamageTest.ABucketWhoseNameIsOutOfOrderIsDamage`.
