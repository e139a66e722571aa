# A controller without the store answered from records that were lost

One of two controllers was cut off from the store, which came back on an old disk. It went on saying that a dead VM ran,
and that a new cordon did not exist.

Its colleague vouched for it by comparing revisions, and those of the new generation were lower.

[Vouching is gone](cut-off-controller-answers-from-the-past.md), so it now says that it is unavailable.

The reproduction of this name shows it. The fix costs nothing more.
