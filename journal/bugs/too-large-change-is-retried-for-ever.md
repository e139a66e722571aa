# A change that the store turned away was retried for ever

On an etcd with the default limit of 128 operations, a large `host uncordon` was sent thousands of times, and the
command said that no controller had answered.

The store's client marked the outcome as rejected, but the layer that checks the store's identity passed on only that it
was unknown.

It now passes the mark on. The call is refused with `INVALID_ARGUMENT`, and that refusal is stored under its key like
any other.

The script of this name shows it. The fix costs nothing.
