# A half-made copy kept its member out

A member's disk had room for two copies, as the documents ask. Its power failed while it made the second. From then on it
asked for room for a third, and stayed out.

Joining begins by deleting the lesser of two copies, but the check for room came before that.

A member that is short of room now first deletes what joining would, and whatever an interrupted deletion has left.

The script shows it.

Cost: none.
