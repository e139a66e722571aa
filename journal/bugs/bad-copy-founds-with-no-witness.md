# A bad copy founded the store if no other disk could be compared with it

**How it showed.** A joiner had copied the leader's bad erasure. The power failed before the comparison, the leader's disk was lost, and the
third member's database had yet to take in the erasure. A confirmed key was gone. It was known to be left by [the earlier fix](longest-log-has-a-bad-copy.md).

**Cause.** That no disk contradicted the copy counted as agreement.

**Fix.** An uncompared copy founds the store only if another disk agrees with it, at a revision that has every erasure which came in the
snapshot. That disk must itself have been compared, unless every disk agrees. Otherwise
the member waits, and says so. `--accept-data-loss` starts it. The leader's disk is always recent enough, and so is any other that outlived the
snapshot by 0.1 s and is less than 30 s behind.

At first [an erasure in its own log could seem to explain the bad one](later-erasure-hides-a-bad-copy.md).

**Test.** The script of this name, and `MemberRules.AnUncomparedCopyFounds…`.

**Cost.** A store that loses its power and its leader's disk while a member joins can need an operator, though the copy is sound. So can
one that loses its power then while the others are too old a version to compare disks.
