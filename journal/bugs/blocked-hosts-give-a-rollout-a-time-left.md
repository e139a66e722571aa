# Blocked hosts gave a rollout a time left

Found by an independent test of rollouts, before any release had it.

**How it showed.** With no host done and one blocked, `baton rollout show` said `Time left: about 21 s`.

**Cause.** [The halt on failing migrations](failing-migrations-do-not-halt-a-rollout.md) records when a host was given up in the field that says when it was reported.
The pace and the last progress are taken from an index of that field.

**Fix.** The index leaves out blocked hosts, and the halt adds them for itself.

**Test.** `blocked-hosts-give-a-rollout-a-time-left`.
