# After a foreign disk, history was never compacted again

The store came up on another cluster's disk, and then on its own. Old history filled the quota, and no write was
confirmed again.

The client compacted at the highest revision that it had ever seen, which this store had not reached.

It now goes by what the member in use showed last. The revision that its watch should reach is forgotten with the route
too.

The reproduction of this name shows it. The fix costs nothing.
