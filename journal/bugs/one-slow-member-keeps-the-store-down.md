# One sick member kept two sound ones from serving

Each etcd that one member started hung. It was first in line by name, joined each new founder, and so took its quorum
away. After 15 s everybody started over, for ever.

A member whose etcd has failed joins last. But a joiner that gave up because the store had no leader did not count that as
a failure.

It does now, unless all the others had stopped first. The count is cleared once its etcd has served for a minute, so a sound
member's old failures do not put it behind a sick one.

The script shows it.

Cost: none. The sick member still costs the store 15 s, once after each restart of its `baton-store`.
