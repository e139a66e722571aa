# Two of the store's tests depended on the machine's load

`Joiner.StartsOverIfItsEtcdHangs` skipped itself when etcd caught up before the test could freeze it. And on a starved machine
any test could wait in vain for members that were serving.

The first raced with etcd. The second came from the tests' probe, which made a new connection each time and gave it one second,
handshake included.

The joiner is now given an etcd that stops itself the first time that it is started, so the test always reaches its case. The
probe keeps a connection that is only slow, as the members' own surveys do. No limit was changed.

Cost: none.
