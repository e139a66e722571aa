# Two accepted losses could get one branch

**How it showed.** It was listed among the limits: one time in 10,000, two members that each accepted a loss drew the same range of terms, and took each other's copies for their own past.

**Fix.** Each member draws only from the branches whose remainder, by the number of members, is its place among them. So two members never meet. One member draws from a quarter of what is left, which is at first 333,000 branches in a store of three.

A branch cannot be made as wide as a random id: earlier releases divide a term by a fixed number, and read none above 2^62.

**Left.** A majority of disks that were given up can still found the store, since nothing on them says so. The other copy is then kept.

**Test.** `MemberRules.TwoMembersNeverBeginTheSameBranch…`, and the one after it.
