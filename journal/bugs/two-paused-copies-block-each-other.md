# Two paused copies blocked each other

After two restores, each of two paused copies was refused because the other might be newer. The only step left was to
end one, and an operator who ended the later one lost a confirmed write.

Epochs are compared only within one lineage, and every adoption begins a new one. Nothing said where a lineage had come
from.

A record now keeps the last eight copies that it descends from, and its processes keep them too. A paused copy is
refused only beside one that may be running or is known to descend from it. If neither descends from the other, Baton
says so, and adopts the one that the operator chooses without ending the other.

The reproduction `two-paused-copies-block-each-other` shows it, and so does
`OfTwoPausedCopiesOnlyTheOneThatDescendsFromTheOtherIsAdopted`. The script now adopts the VM after its first restore,
since the host that the record names is away.

Records, lists and a process's identity have one more field.
