# A founder that was restarted lost its witness

**How it showed.** The power failed while a member joined, and the leader's disk was lost. The third disk bore the joiner out,
which began to found the store and was killed within half a second. It then waited for `--accept-data-loss`. A review of the
store's fixes found it.

**Cause.** The copy was marked as uncompared until etcd answered. By then its log ended in a later founding than the witness's,
so their indexes could not be compared.

**Fix.** The founder takes the mark off before it starts etcd.

**Test.** The script of this name.
