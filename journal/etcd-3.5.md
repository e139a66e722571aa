# The store on etcd 3.5

**The problem.** Debian 13 has etcd 3.5.16, and 3.4 is no longer maintained. A member reads and edits etcd's files, so it refused any release but 3.4.

## What differs

Read in the sources of 3.5.16.

| What a member relies on | In 3.5 |
| --- | --- |
| The log's frames and records | The same. A snapshot's record has one more field, which the reader skips |
| The database's buckets | The same. `meta` has two more keys, and the applied index is saved with every commit |
| `--force-new-cluster` drops what is not marked as committed | The same |
| The quota counts no nested put | The same |
| A sent database, and a defragmented one, arrive by a rename | The same |
| A leader raises the cluster's version once every listed member runs 3.5 | The same rule, but now it matters |

## A power cut halfway

A founder is for a moment the only listed member. If it runs 3.5, it raises the version with its first commit, and a 3.4 then refuses to join. With one member of three
upgraded, the other two would each add themselves, exit, and cost the founder its quorum, over and over.

| Option | Outcome |
| --- | --- |
| Keep etcd from raising the version | It has no flag for that. An unreachable member would do it, but `--force-new-cluster` removes every member, learners too |
| Pass the newer member over, like one that cannot run etcd | The store always starts. But it is the same as losing that disk, so one old disk could then lose a confirmed write |
| Prefer the older release among equal logs, and otherwise wait and say why. **Chosen** | Loses nothing. A member that has just been upgraded is a follower, so its log is seldom the best alone |

With a majority upgraded nothing new is needed: a member whose etcd fails already joins last.

**Tests.** `tests/store/test_etcd_upgrade.py` upgrades under writes, and cuts the power with none, one, two and all three upgraded.
With 3.5.16 mounted over `/usr/bin/etcd`, the 183 cases of `store_test` and the 105 reproductions that concern the store's members end as they do on 3.4. The usual run has only the installed release.
