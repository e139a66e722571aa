# Rebuilding a member of the store

**The problem.** A member with a rolled-back disk looks valid and may outvote the members that have a confirmed write.
With a quorum elsewhere the cure is plain: remove it and add it anew. The hard case is when no quorum is left.

## Options

**Start the two best logs, and add the third anew** (our first sketch). Not built, for a reason found on paper. Every
restart gives a member a new identity, so the second-best disk may hold an identity that the best log has removed, or may
be half rebuilt. The two then never form a quorum. That takes only a power cut during one rebuild plus one old disk, and
the store would stay down until someone repaired it by hand.

**Found the store anew from the best log alone** (chosen). It needs nothing of any other disk, and the first start, one
member and five members all take the same path. It has two traps:

1. `--force-new-cluster` drops the entries past the log's commit mark, and that mark lags what clients have been told. So
   the founder first appends a mark that covers its whole log. Without that step, the tests lost confirmed writes at the
   first try, both with three members killed and with three losing power. One member alone passed.
2. Until others join, the founder is a quorum by itself. Starting it on a private port and then again on the real one
   would cost another start and election. Instead its certificate lacks the name that clients check, until the quorum has
   its usual size; etcd reads the file for each connection. Without that, the test of it fails.

Founding as soon as a majority is waiting would spare operators a wait for the last member. Built as a mutant, it fails
the old-disk test at once.

etcd reports its log's position only once it is running, and then it may vote. So `write_ahead_log.cc` reads the last
segment itself, with etcd's own message definitions. That ties `baton-store` to etcd 3.4's file format.

## Measured

Three members, 50 writers, load average about 13 on 32 cores. Milliseconds until every writer had a new write confirmed:

| Fault | Nearly empty | 300,000 keys |
| --- | --- | --- |
| Leader killed | 860, 519, 822, 512, 1223 | 522, 516, 517, 717, 515 |
| Leader frozen | 511, 842, 840, 567, 836 | 511, 814, 855, 612, 750 |
| All killed and started | 1421, 1167, 1212, 1550, 1510 | 3866, 3315, 3212, 3232, 3887 |

The target for the last row was 2 s; the large store misses it, since the second member must copy the database before
anything is confirmed. In the small one, 0.5 to 1 s is the founder waiting out an election timeout. I had expected etcd to
skip that for a cluster of one, as it does on a first start.

800 random kills of one member or all, up to a second apart, on three and five members at a load average near 90, lost
nothing and never left the store stuck. Five members took up to about 15 s to all serve again at that load. One surprise:
etcd derives a member's identity from its address and the time in seconds, so adding a member twice within one second is
refused ("member not found"). The supervisor just tries again.

## Two joiners can wait for each other

At a load average of 140, two of five members joined 0.3 s apart and neither ever served. A starting etcd opens its peer
port and completes TLS handshakes on it, but serves requests only after it has asked every other member for `/version`,
with no timeout. Made to join at once, two members hung like this in 1 of 6 tries. They had joined at once because a
report that timed out counted as nobody ahead in line; now it counts as somebody. Turns are only a matter of patience,
though, so a joiner also gives up on an etcd that does not serve in 20 s. It allows twice as long each time, since copying
a large database may take any time.

## A starved member never finished a handshake

Under ThreadSanitizer at a load of 280 on 12 cores, a member took 40 s to rejoin. Its survey gave each question 1 s, and
dropped the connection of any that failed. `slow_handshake_test.cc` holds each of a joiner's new connections back for 2 s:

| | The member joins |
| --- | --- |
| As it was | Not in 2 minutes |
| The survey drops only a connection that is broken | Not in 40 s: the join gave its own new connection 1.5 s, and started over |
| And the join's first call has 10 s. **Kept** | In ten runs of ten, which took 5.0 to 5.4 s each |

We had guessed only the first cause. Dropping connections had one use: after a partition, a new one does not wait out
TCP's backoff. A `TCP_USER_TIMEOUT` of 1 s keeps that, since a starved machine's kernel still acknowledges in time.
Towards an address that drops every packet, `strace` shows a new attempt each second.

## Disks that are foreign, empty or full

Three reproductions showed what the rules above assume: that every disk is this store's, and that it works.

- A disk from an earlier cluster on the same machines had a higher term. It founded the store, and the other two joined it and
  deleted their copies.
- A member with a full disk was first in line. It added itself to the lone founder and could not start etcd, so the quorum
  was lost, and the same happened after each new founding.
- After a change of addresses, the founder's log still named its old one, so nobody could join. The founder now updates it first.

**Whose disk is it?** A name in the configuration does not tell, since a cluster that is installed again on the same
machines has the same configuration. etcd's own cluster id is a hash of the first member's address, so it has the same
fault. We add a random part to the name when an operator creates the store, and believe the majority of the disks. That also ended
something that used to be a stated limit: with two disks of three empty, the store started from the third without a word.

**A joiner that fails.** etcd's answer is to add a member as a learner, which does not count toward the quorum. We read
the source and did not build it: `--force-new-cluster` takes a learner for a voter, or misses it, so a learner's log could
never found the store, and telling such a log from a voter's would have meant parsing more of it. Instead a member checks
its disk first, and one that has failed goes last.

**The best log is on a disk that cannot be written.** Waiting for it keeps two healthy members down. Ignoring it is as safe
as losing it, but throws away evidence. So the member reports its commit mark, and is passed over only if the founder has
every entry up to that.

**Not waiting for every member** stays unsafe, for the reason above. The operator's override is to take the member out of
`--members`, which cannot be left switched on by mistake as a flag could.

**Size.** We meant to make `baton-store` smaller, and it grew. What could go is the reading and writing of etcd's log, and that
is what protects against an old disk. Those who would rather not have it can now run on a stock etcd.
