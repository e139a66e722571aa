# `baton up` returned before the voters had settled

**Symptom.** `name-is-given-twice-after-a-rollback` failed now and then in its set-up: with one host of three off, `vm create` waited for ever.

**Cause.** Hosts become voters as they attach, and the third takes one more round of syncs. `baton up` returned as soon as it was up. A script that
stopped the controller within some 10 ms left the voters a pair, and then switched one of the pair off.

**Fix.** For a new cluster, `baton up` waits until the store names all the voters. The script's first steps failed 10 of 120 runs before, and 0 of 120 after.

**Wrong turn.** A trace in the new wait never saw it wait, in 24 runs, which made the guess look wrong. Connecting to the store outlasts the round.
